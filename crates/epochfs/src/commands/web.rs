//! `epochfs web`.

use anyhow::Result;
use epochfs_config::Address;

use crate::arguments::GlobalArguments;
use crate::output::{print_line, print_message};
use crate::process::bind_listener;

#[derive(clap::Args)]
pub struct WebArguments {
    /// Address of the page. It has no authentication
    #[arg(long, default_value = "127.0.0.1:7080", value_name = "HOST:PORT")]
    listen: Address,
}

pub async fn serve_page(global: &GlobalArguments, arguments: WebArguments) -> Result<()> {
    let admin = global.create_admin_client()?;
    let listener = bind_listener(&arguments.listen, "--listen").await?;
    if !listener.local_addr()?.ip().is_loopback() {
        print_message(format_args!(
            "warning: everyone who can reach {} can read the cluster's status",
            arguments.listen
        ));
    }
    print_line(format_args!("http://{}/", arguments.listen))?;
    epochfs_monitoring::serve_status_page(listener, admin, global.get_config_option()).await
}
