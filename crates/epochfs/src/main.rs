//! The `epochfs` binary: every node, the mount, and the operator's commands.

mod arguments;
mod commands;
mod credential_follower;
mod data_directories;
mod network_settings;
mod output;
mod page_guard;
mod process;
mod progress;

use std::process::ExitCode;

use clap::Parser;

/// Unlike glibc's allocator, it reuses the memory of large buffers instead of mapping and faulting it again.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A parallel file system that adds and drains servers while jobs run.
#[derive(Parser)]
#[command(name = "epochfs", version)]
struct Arguments {
    #[command(flatten)]
    global: arguments::GlobalArguments,
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let mut config_option = epochfs_admin::ConfigOption::default();
    let result = if page_guard::is_invoked_as_guard() {
        page_guard::run_guard()
    } else if commands::mount_helper::is_invoked_as_helper() {
        commands::mount_helper::run_helper()
    } else {
        let Arguments { global, command } = Arguments::parse();
        // The file of a node or a mount has no administrator's credential.
        if !matches!(command, commands::Command::Serve(_) | commands::Command::Mount(_)) {
            config_option = global.get_config_option();
        }
        epochfs_codec::verify_processor_kernels().map_err(Into::into).and_then(|()| command.run(&global))
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            output::print_message(format_args!(
                "error: {}",
                config_option.complete_commands(&output::format_error(&error))
            ));
            ExitCode::FAILURE
        }
    }
}
