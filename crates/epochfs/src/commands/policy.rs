//! `epochfs policy`.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use epochfs_client::metadata::{EffectivePolicy, Policy, PolicySource, Priority, Redundancy};
use epochfs_fuse::commands::{Command, CommandError, Query, send_command, send_query};

use super::purge::{PurgePeriod, PurgeView, parse_purge_period, set_purge_period};
use crate::arguments::GlobalArguments;
use crate::output::{escape_text, print_message};

const CODED_TRADE_OFFS: &str = "\
Coded writes below this directory keep their fragments for life: about 1.25 bytes per byte instead of 3.
They still survive the loss of any two servers. You give up:
  - A drain ends with moved fragments, not with three copies.
  - After a failure, a read or a repair decodes up to eight fragments instead of reading one copy.
  - Three losses among up to ten servers destroy an extent, instead of the loss of three particular ones.
Data that already has three copies keeps them, and so does a file with a name outside this policy.
Data still gets three copies if no rack is free for a fragment, or if a write needs its space in a pool that reserves copies.";

#[derive(clap::Subcommand)]
pub enum PolicyCommand {
    /// Change the policy of a directory and of everything below it that has no own setting
    #[command(group(clap::ArgGroup::new("settings").required(true).multiple(true)))]
    Set {
        /// A directory in a mount
        directory: PathBuf,
        /// How the data of large writes is kept
        #[arg(long, group = "settings")]
        redundancy: Option<RedundancyArgument>,
        /// The rank of reads, writes and metadata calls on the servers
        #[arg(long, group = "settings")]
        priority: Option<PriorityArgument>,
        /// Remove the files that nobody has used for this period of at least 2d, or `off`. The directory's owner may set
        /// this one too, for own files; the other settings are for root
        #[arg(long, group = "settings", value_name = "PERIOD", value_parser = parse_purge_period)]
        purge_unused_after: Option<PurgePeriod>,
    },
    /// Show the policy that applies to a file or a directory
    Show {
        /// A path in a mount
        path: PathBuf,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum RedundancyArgument {
    /// It is converted to three copies when it is old, or when its servers are drained. This is the default
    Copies,
    /// It keeps its data and parity fragments for life
    Coded,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum PriorityArgument {
    /// Each client gets an equal share. This is the default
    Normal,
    /// They get at least 90% of the servers' rate beside any other jobs, and those get the rest
    High,
}

#[derive(serde::Serialize)]
struct PolicyView {
    #[serde(flatten)]
    policy: EffectivePolicy,
    #[serde(flatten)]
    purge: PurgeView,
}

impl PolicyCommand {
    pub fn run(self, global: &GlobalArguments) -> Result<()> {
        let (Self::Set { directory: path, .. } | Self::Show { path }) = &self;
        let describe_error = |verb| format!("cannot {verb} the policy of {}", escape_text(&path.to_string_lossy()));
        if let Self::Set { redundancy, priority, .. } = self
            && (redundancy.is_some() || priority.is_some())
        {
            let redundancy = redundancy.map(|argument| match argument {
                RedundancyArgument::Copies => Redundancy::Copies,
                RedundancyArgument::Coded => Redundancy::Coded,
            });
            let priority = priority.map(|argument| match argument {
                PriorityArgument::Normal => Priority::Normal,
                PriorityArgument::High => Priority::High,
            });
            set_policy(path, Policy { redundancy, priority }).with_context(|| describe_error("set"))?;
        }
        if let Self::Set { purge_unused_after: Some(period), .. } = self {
            check_directory(path)
                .and_then(|()| set_purge_period(path, period))
                .with_context(|| describe_error("set"))?;
        }
        let view = get_policy(path).and_then(|policy| Ok(PolicyView { policy, purge: PurgeView::query(path)? }));
        global.print_result(&view.with_context(|| describe_error("show"))?, |view| {
            format!("{}\n{}", format_policy(&view.policy), view.purge.format_line())
        })
    }
}

fn check_directory(path: &Path) -> Result<()> {
    get_policy(path)?;
    ensure!(path.is_dir(), "it is not a directory; a file has the policy of its directories");
    Ok(())
}

fn get_policy(path: &Path) -> Result<EffectivePolicy> {
    Ok(send_query(&path.canonicalize()?, Query::GetPolicy)?)
}

fn set_policy(path: &Path, changes: Policy) -> Result<()> {
    check_directory(path)?;
    match send_command(path, &Command::SetPolicy(changes)) {
        Err(CommandError::Failed(error)) if error.kind() == ErrorKind::PermissionDenied => {
            bail!("only root may set the redundancy or the priority")
        }
        result => result?,
    }
    if changes.redundancy == Some(Redundancy::Coded) {
        print_message(CODED_TRADE_OFFS);
    }
    Ok(())
}

fn format_policy(policy: &EffectivePolicy) -> String {
    let redundancy = if policy.redundancy == Redundancy::Coded { "coded" } else { "copies" };
    let source = match policy.redundancy_source {
        PolicySource::Default => "the default",
        PolicySource::Own => "set on this directory",
        PolicySource::Inherited => "inherited",
        PolicySource::MixedNames => "not all of the file's names are under the policy `coded`",
        PolicySource::Unrecorded => "the file is older than `upgrade finish`, or has names in over 64 directories",
    };
    let priority = if policy.priority == Priority::High { "high" } else { "normal" };
    format!("redundancy: {redundancy} ({source})\npriority: {priority}")
}
