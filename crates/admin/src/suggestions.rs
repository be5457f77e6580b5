//! Makes the commands that messages suggest work as printed.

use std::path::Path;

/// The commands that need the operator's configuration file.
const ADMINISTRATIVE_COMMANDS: &str = "backup client coding credential discard-lost-data disk locate member migration \
                                       restore server status upgrade verify";
const COMMAND_PREFIX: &str = "`epochfs ";

/// The option that selects the cluster in a suggested command. The default is for a cluster that needs none.
#[derive(Clone, Debug, Default)]
pub struct ConfigOption(String);

impl ConfigOption {
    /// Returns the option `--config config_path`.
    pub fn new(config_path: &Path) -> Self {
        let quoted_path = config_path.to_str().and_then(|path| shlex::try_quote(path).ok());
        Self(quoted_path.map(|path| format!("--config {path} ")).unwrap_or_default())
    }

    /// Adds the option to each administrative command that `text` has between backticks.
    pub fn complete_commands(&self, text: &str) -> String {
        let mut parts = text.split(COMMAND_PREFIX);
        let mut result = parts.next().unwrap_or_default().to_owned();
        for part in parts {
            let name = part.split([' ', '`']).next();
            let needs_option = ADMINISTRATIVE_COMMANDS.split(' ').any(|command| Some(command) == name);
            result.extend([COMMAND_PREFIX, if needs_option { &self.0 } else { "" }, part]);
        }
        result
    }

    /// Returns the shell command that forgets the drained server `name`.
    pub fn format_removal_command(&self, name: &str) -> String {
        let separator = if name.starts_with('-') { "-- " } else { "" };
        format!("epochfs {}server remove {separator}{}", self.0, shlex::try_quote(name).unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_administrative_commands_get_the_quoted_path() {
        let (option, text) = (ConfigOption::new(Path::new("/a b.toml")), "Run `epochfs init`, then `epochfs status`.");
        assert_eq!(option.complete_commands(text), "Run `epochfs init`, then `epochfs --config '/a b.toml' status`.");
        assert_eq!(ConfigOption::default().complete_commands(text), text);
        assert_eq!(option.complete_commands("`epochfs disk list`"), "`epochfs --config '/a b.toml' disk list`");
        assert_eq!(ConfigOption::default().format_removal_command("-a;b"), "epochfs server remove -- '-a;b'");
    }
}
