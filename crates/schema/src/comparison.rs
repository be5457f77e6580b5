//! Compares the layouts of a release with the current ones.

use std::collections::BTreeSet;

use crate::{Definitions, Layout, ROOT_PREFIX};

/// Returns one line for each incompatible change.
pub(crate) fn list_differences(released: &Definitions, current: &Definitions) -> BTreeSet<String> {
    let mut comparison = Comparison { released, current, differences: BTreeSet::new() };
    for (name, released_layout) in released.iter().filter(|(name, _)| name.starts_with(ROOT_PREFIX)) {
        match current.get(name) {
            Some(current_layout) => comparison.compare_layouts(name, released_layout, current_layout),
            None => _ = comparison.differences.insert(format!("{name} is missing")),
        }
    }
    comparison.differences
}

struct Comparison<'a> {
    released: &'a Definitions,
    current: &'a Definitions,
    differences: BTreeSet<String>,
}

impl Comparison<'_> {
    fn compare_layouts(&mut self, path: &str, released: &Layout, current: &Layout) {
        use Layout::*;
        match (released, current) {
            (Type(name), _) => self.compare_layouts(name, &self.released[name], current),
            (_, Type(name)) => self.compare_layouts(path, released, &self.current[name]),
            (Option(released), Option(current)) | (Sequence(released), Sequence(current)) => {
                self.compare_layouts(path, released, current)
            }
            (Fields(released), Fields(current)) if released.len() == current.len() => {
                self.compare_items(path, released, current)
            }
            (Variants(released), Variants(current)) if released.len() <= current.len() => {
                self.compare_items(path, released, current)
            }
            (Fields(fields), _) if fields.len() == 1 && !matches!(current, Fields(_)) => {
                self.compare_layouts(path, &fields[0].1, current)
            }
            (_, Fields(fields)) if fields.len() == 1 => self.compare_layouts(path, released, &fields[0].1),
            (Scalar(released), Scalar(current)) if released == current => {}
            // postcard does not encode how fields are grouped.
            (Fields(released), Fields(current))
                if let (released, current) =
                    (flatten_fields(self.released, released), flatten_fields(self.current, current))
                    && released.len() == current.len() =>
            {
                self.compare_items(path, &released, &current)
            }
            _ => {
                let (released, current) = (describe_layout(released), describe_layout(current));
                self.differences.insert(format!("{path}: expected {released}, found {current}"));
            }
        }
    }

    fn compare_items(&mut self, path: &str, released: &[(String, Layout)], current: &[(String, Layout)]) {
        for (index, (name, released_layout)) in released.iter().enumerate() {
            match current.iter().position(|(current_name, _)| current_name == name && !name.is_empty()) {
                Some(current_index) if current_index != index => {
                    self.differences.insert(format!("{path}.{name}: expected index {index}, found {current_index}"));
                }
                _ => self.compare_layouts(&format!("{path}.{name}"), released_layout, &current[index].1),
            }
        }
    }
}

/// Replaces each struct or tuple in `fields` by its fields, whose names get its name as a prefix.
fn flatten_fields(definitions: &Definitions, fields: &[(String, Layout)]) -> Vec<(String, Layout)> {
    let flatten_field = |(name, layout): &(String, Layout)| match layout {
        Layout::Type(type_name) if let layout @ Layout::Fields(_) = &definitions[type_name] => {
            flatten_fields(definitions, &[(name.clone(), layout.clone())])
        }
        Layout::Fields(fields) => (flatten_fields(definitions, fields).into_iter().enumerate())
            .map(|(index, (inner_name, layout))| match inner_name.is_empty() {
                true => (format!("{name}.{index}"), layout),
                false => (format!("{name}.{inner_name}"), layout),
            })
            .collect(),
        _ => vec![(name.clone(), layout.clone())],
    };
    fields.iter().flat_map(flatten_field).collect()
}

fn describe_layout(layout: &Layout) -> String {
    let list_names = |items: &[(String, Layout)]| Vec::from_iter(items.iter().map(|(name, _)| name.clone()));
    match layout {
        Layout::Option(_) => "an option".to_owned(),
        Layout::Sequence(_) => "a sequence".to_owned(),
        Layout::Fields(fields) => format!("the fields {:?}", list_names(fields)),
        Layout::Variants(variants) => format!("the variants {:?}", list_names(variants)),
        Layout::Type(name) | Layout::Scalar(name) => name.clone(),
    }
}
