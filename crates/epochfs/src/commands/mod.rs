//! One module per command: its arguments, its effect and its output.

mod backup;
mod bench;
mod checkpoint;
mod client;
mod cluster;
mod coding;
mod credential;
mod demo;
mod disk;
mod generate;
mod init;
mod local;
mod locate;
mod member;
mod migration;
mod mount;
pub mod mount_helper;
mod mount_replacement;
mod planned_stops;
mod policy;
mod purge;
mod quota;
mod remove_tree;
mod serve;
mod server;
mod status;
mod temporary_cluster;
mod top;
mod upgrade;
mod verify;
mod web;

use anyhow::Result;
use epochfs_monitoring::{LogTarget, initialize_logging};

use crate::arguments::GlobalArguments;
use crate::process::{MAX_DEFAULT_WORKER_THREADS, get_core_count, run_async};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write checkpoints on a temporary cluster while servers are added and drained, and verify every byte
    Demo(demo::DemoArguments),
    /// Run a whole cluster on this machine
    #[command(subcommand)]
    Local(local::LocalCommand),
    /// Create the configuration files of a new cluster, or of more nodes
    Init(init::InitArguments),
    /// Run one node in the foreground
    Serve(serve::ServeArguments),
    /// Create a new cluster, once its nodes run, or replace its certificate authority
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Mount the file system
    Mount(mount::MountArguments),
    /// Commit checkpoints, so that a restart never finds a partial one
    #[command(subcommand)]
    Checkpoint(checkpoint::CheckpointCommand),
    /// Remove a directory with everything in it at once; the service then frees its space
    RemoveTree(remove_tree::RemoveTreeArguments),
    /// Set and show the policies that directories pass on to everything below them
    #[command(subcommand)]
    Policy(policy::PolicyCommand),
    /// Limit the bytes and files of a tree or of a user in it, reserve space for it, and show its usage
    #[command(subcommand)]
    Quota(quota::QuotaCommand),
    /// Remove the files of a tree that its purge policy finds unused, and list them
    Purge(purge::PurgeArguments),
    /// Show whether the data is safe, what is moving, and what needs attention
    Status(status::StatusArguments),
    /// Show the operations and bytes per second of each job, user or mount
    Top(top::TopArguments),
    /// Add, drain and remove storage servers
    #[command(subcommand)]
    Server(server::ServerCommand),
    /// List, add, drain and replace the disks of running storage servers
    #[command(subcommand)]
    Disk(disk::DiskCommand),
    /// Wait for, pause and pace the movement of data
    #[command(subcommand)]
    Migration(migration::MigrationCommand),
    /// Control coded writes, which save large writes with parity and make three copies later
    #[command(subcommand)]
    Coding(coding::CodingCommand),
    /// List and evict clients
    #[command(subcommand)]
    Client(client::ClientCommand),
    /// List, issue and revoke credentials
    Credential(credential::CredentialArguments),
    /// List and replace the members of the map service and the metadata service
    #[command(subcommand)]
    Member(member::MemberCommand),
    /// Show a file's stripes, groups and servers, or the files that failed servers affect
    Locate(locate::LocateArguments),
    /// Continue after the last copy of some data is lost. The files that `locate --damaged` lists as lost stay unreadable
    DiscardLostData {
        /// Also erase members whose disks are copies of unknown age, although they may have all saved writes
        #[arg(long)]
        erase_suspected_copies: bool,
    },
    /// Read all data; exit 0 only if every extent has three equal, valid copies, or all of its fragments
    Verify,
    /// Finish a rolling upgrade
    #[command(subcommand)]
    Upgrade(upgrade::UpgradeCommand),
    /// Save the state of a service to a file
    #[command(subcommand)]
    Backup(backup::BackupCommand),
    /// Recover from the loss of a service
    #[command(subcommand)]
    Restore(backup::RestoreCommand),
    /// Measure checkpoints and reads, through mounts or the client library
    #[command(subcommand)]
    Bench(bench::BenchCommand),
    /// Serve a read-only status page
    Web(web::WebArguments),
    /// Generate shell completions and manual pages
    #[command(subcommand)]
    Generate(generate::GenerateCommand),
}

impl Command {
    pub fn run(self, global: &GlobalArguments) -> Result<()> {
        match self {
            Self::Init(arguments) => init::create_configs(global, arguments),
            Self::Serve(arguments) => serve::run_node(global, arguments),
            Self::Mount(arguments) => mount::run_mount(global, arguments),
            Self::Checkpoint(command) => command.run(global),
            Self::Quota(command) => command.run(global),
            Self::Purge(arguments) => arguments.run(global),
            Self::RemoveTree(arguments) => remove_tree::remove_tree(global, arguments),
            Self::Policy(command) => command.run(global),
            Self::Demo(arguments) => run_tool(demo::run_demo(global, arguments)),
            Self::Local(command) => run_tool(command.run(global)),
            Self::Cluster(command) => run_tool(command.run(global)),
            Self::Status(arguments) => run_tool(status::show_status(global, arguments)),
            Self::Top(arguments) => run_tool(top::show_loads(global, arguments)),
            Self::Server(command) => run_tool(command.run(global)),
            Self::Disk(command) => run_tool(command.run(global)),
            Self::Coding(command) => run_tool(command.run(global)),
            Self::Migration(command) => run_tool(command.run(global)),
            Self::Bench(command @ bench::BenchCommand::Worker) => {
                run_async(get_core_count().clamp(2, MAX_DEFAULT_WORKER_THREADS), command.run(global))
            }
            // All of its library clients are in this process.
            Self::Bench(command @ bench::BenchCommand::Metadata(_)) => {
                run_async((get_core_count() / 2).max(2), command.run(global))
            }
            Self::Bench(command) => run_tool(command.run(global)),
            Self::Client(command) => run_tool(command.run(global)),
            Self::Credential(arguments) => run_tool(arguments.run(global)),
            Self::Member(command) => run_tool(command.run(global)),
            Self::Locate(arguments) => run_tool(locate::locate_files(global, arguments)),
            Self::DiscardLostData { erase_suspected_copies } => {
                run_tool(locate::discard_lost_data(global, erase_suspected_copies))
            }
            Self::Web(arguments) => run_tool(web::serve_page(global, arguments)),
            Self::Generate(command) => command.run(),
            Self::Upgrade(command) => run_tool(command.run(global)),
            Self::Backup(command) => run_tool(command.run(global)),
            Self::Restore(command) => run_tool(command.run(global)),
            Self::Verify => run_tool(verify::verify_copies(global)),
        }
    }
}

/// Runs a command that is not a node. Such a command reports through its result, so it logs only errors.
fn run_tool(future: impl Future<Output = Result<()>>) -> Result<()> {
    initialize_logging(LogTarget::StandardError, Default::default(), "error")?;
    run_async(2, future)
}
