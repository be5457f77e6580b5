//! `epochfs generate`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::CommandFactory;

use crate::output::print_line;

#[derive(clap::Subcommand)]
pub enum GenerateCommand {
    /// Print the completion script of a shell
    Completions {
        #[arg(ignore_case = true)]
        shell: clap_complete::Shell,
    },
    /// Write one manual page per command
    Man {
        /// The output directory
        directory: PathBuf,
    },
}

impl GenerateCommand {
    pub fn run(self) -> Result<()> {
        let mut command = crate::Arguments::command();
        match self {
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut command, "epochfs", &mut script);
                print_line(String::from_utf8(script)?)
            }
            Self::Man { directory } => std::fs::create_dir_all(&directory)
                .and_then(|()| clap_mangen::generate_to(command, &directory))
                .and_then(|()| {
                    clap_mangen::Man::new(super::mount_helper::HelperArguments::command())
                        .section("8")
                        .generate_to(&directory)
                })
                .map(drop)
                .with_context(|| format!("cannot write to {}", directory.display())),
        }
    }
}
