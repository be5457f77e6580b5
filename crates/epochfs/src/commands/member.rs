//! `epochfs member`.

use anyhow::Result;
use epochfs_admin::{AcceptedLoss, MemberView, Service};
use epochfs_config::Address;
use epochfs_protocol::raft::{ChangeMembers, MemberCondition};

use crate::arguments::GlobalArguments;
use crate::output::{format_table, print_message};

#[derive(clap::Subcommand)]
pub enum MemberCommand {
    /// List the members of both services
    List,
    /// Add a running node with an empty directory. Returns when it has copied the state and votes
    Add {
        #[arg(value_enum, ignore_case = true)]
        service: Service,
        /// The new node's HOST:PORT
        address: Address,
        /// Name or address of a member to remove in the same change
        #[arg(long, value_name = "MEMBER")]
        replace: Option<String>,
    },
    /// Remove a member
    Remove {
        #[arg(value_enum, ignore_case = true)]
        service: Service,
        /// The member's name or address
        member: String,
    },
    /// Let a restarted service continue without the members that `epochfs status` says it waits for
    ///
    /// If a running member has an old copy of its disk, the latest changes are lost, so the command needs
    /// --accept-loss-if-restored. It needs --accept-data-loss if the map service knows of such a change. The named
    /// members keep their directories, and remain members.
    ContinueWithout {
        #[arg(value_enum, ignore_case = true)]
        service: Service,
        /// The members' names
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        /// Continue although the latest changes are lost if running members were restored from snapshots or copies
        #[arg(long)]
        accept_loss_if_restored: bool,
        /// Continue although saved changes are known to be lost. The namespace then needs a backup and a restore
        #[arg(long)]
        accept_data_loss: bool,
    },
}

impl MemberCommand {
    pub async fn run(self, global: &GlobalArguments) -> Result<()> {
        let admin = global.create_admin_client()?;
        let (service, request) = match self {
            Self::List => {
                let (map, metadata) =
                    tokio::try_join!(admin.list_members(Service::Map), admin.list_members(Service::Metadata))?;
                return global.print_result(&[map, metadata].concat(), |members| format_members(members));
            }
            Self::ContinueWithout { service, names, accept_loss_if_restored, accept_data_loss } => {
                let accepted_loss = match (accept_data_loss, accept_loss_if_restored) {
                    (true, _) => AcceptedLoss::Known,
                    (false, true) => AcceptedLoss::IfRestored,
                    (false, false) => AcceptedLoss::None,
                };
                let members =
                    admin.continue_without_members(service, names.into_iter().collect(), accepted_loss).await?;
                if accept_data_loss
                    && service == Service::Metadata
                    && let Err(error) = admin.call_metadata(&epochfs_protocol::metadata::CheckNamespace).await
                {
                    print_message(format_args!("warning: {error:#}"));
                }
                return global.print_result(&members, |members| format_members(members));
            }
            Self::Add { service, address, replace } => {
                (service, ChangeMembers { add_address: Some(address.to_string()), remove_member: replace })
            }
            Self::Remove { service, member } => {
                (service, ChangeMembers { add_address: None, remove_member: Some(member) })
            }
        };
        let list_addresses =
            |members: &[MemberView]| members.iter().map(|member| member.address.clone()).collect::<Vec<_>>();
        let old_addresses = list_addresses(&admin.list_members(service).await?);
        admin.change_members(service, &request).await?;
        let members = admin.list_members(service).await?;
        global.print_result(&members, |members| format_members(members))?;
        match list_addresses(&members) {
            addresses if addresses == old_addresses => print_message("The members have not changed."),
            addresses => print_message(format_args!(
                "A starting process needs one current member in its file. At the next opportunity, set\n{service}_addresses = {addresses:?}"
            )),
        }
        Ok(())
    }
}

fn format_members(members: &[MemberView]) -> String {
    let rows = members.iter().map(|member| {
        let state = match (member.condition, member.missing_entry_count) {
            (MemberCondition::Usable, 0) => "current".to_owned(),
            (MemberCondition::Usable | MemberCondition::Lagging, count) => format!("{count} entries behind"),
            (MemberCondition::Full, _) => "disk full".to_owned(),
            (MemberCondition::Stalled, _) => "disk hangs".to_owned(),
            (MemberCondition::Recovering, _) => "recovering".to_owned(),
            (MemberCondition::Unknown, _) => "unknown".to_owned(),
            (MemberCondition::Unreachable, _) => "unreachable".to_owned(),
            (MemberCondition::Emptied, _) => "emptied".to_owned(),
        };
        [member.service.to_string(), member.name.clone(), member.role.to_owned(), state, member.address.clone()]
    });
    format_table(["SERVICE", "NAME", "ROLE", "STATE", "ADDRESS"], rows)
}
