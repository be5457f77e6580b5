//! Validation and formatting of the text in requests and messages.

const MAX_LABEL_BYTES: usize = 255;
const MAX_LISTED_NAMES: usize = 8;

/// Checks a name, an address or a failure domain.
pub fn validate_label(field_name: &str, label: &str) -> Result<(), String> {
    if label.is_empty() || label.len() > MAX_LABEL_BYTES || label.chars().any(char::is_control) {
        return Err(format!(
            "{field_name} is {label:.80?}. Use 1 to {MAX_LABEL_BYTES} bytes without control characters."
        ));
    }
    Ok(())
}

/// Lists the first few of `names`, and counts the rest.
pub fn join_names(names: &[impl AsRef<str>]) -> String {
    let listed_names = names.iter().take(MAX_LISTED_NAMES).map(AsRef::as_ref).collect::<Vec<_>>().join(", ");
    match names.len().saturating_sub(MAX_LISTED_NAMES) {
        0 => listed_names,
        omitted_count => format!("{listed_names} and {omitted_count} more"),
    }
}

/// Returns all of `names` as the last arguments of a shell command.
pub fn join_arguments(names: &[String]) -> String {
    let separator = names.iter().any(|name| name.starts_with('-')).then_some("--");
    // Quoting fails only for a NUL character, which `validate_label` refuses.
    shlex::try_join(separator.into_iter().chain(names.iter().map(String::as_str))).unwrap_or_default()
}

pub fn format_bytes(bytes: u64) -> String {
    bytesize::ByteSize(bytes).to_string()
}
