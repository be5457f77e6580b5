//! Assigns names, ports and directories to the hosts that an operator lists.

use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};

use crate::address::parse_host_and_port;
use crate::schema::check_name;
use crate::{ADMIN_CONFIG_NAME, Address, CLIENT_CONFIG_NAME, NodeConfig, NodeRole};

/// `[NAME=]HOST[:PORT]`.
#[derive(Clone, Debug)]
pub struct HostArgument {
    name: Option<String>,
    host: String,
    port: Option<u16>,
}

impl HostArgument {
    /// Returns the argument without its name and port.
    pub fn to_host_only(&self) -> Self {
        Self { name: None, host: self.host.clone(), port: None }
    }
}

impl FromStr for HostArgument {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, address) = text.split_once('=').map_or((None, text), |(name, address)| (Some(name.trim()), address));
        if let Some(name) = name {
            check_name(name)?;
            ensure!(![ADMIN_CONFIG_NAME, CLIENT_CONFIG_NAME].contains(&name), "the node name {name} is reserved");
        }
        let (host, port) = parse_host_and_port(address)?;
        Ok(Self { name: name.map(str::to_owned), host, port })
    }
}

fn get_default_port(role: NodeRole) -> u16 {
    match role {
        NodeRole::Map => 7100,
        NodeRole::Metadata => 7200,
        NodeRole::Storage => 7300,
    }
}

/// Appends to `nodes` one node of `role` for each of `hosts` that it does not have yet.
///
/// A host that appears several times without a port gets consecutive ports. Each node has a subdirectory, named like
/// the node, in each of `data_directories`.
pub fn plan_nodes(
    nodes: &mut Vec<NodeConfig>,
    role: NodeRole,
    hosts: &[HostArgument],
    data_directories: &[impl AsRef<Path>],
) -> Result<()> {
    let join_existing = role != NodeRole::Storage && nodes.iter().any(|node| node.role == role);
    for (index, argument) in hosts.iter().enumerate() {
        let repeat_count = hosts[..index].iter().filter(|other| other.host == argument.host).count();
        let default_port = u16::try_from(usize::from(get_default_port(role)) + repeat_count).ok();
        let port = argument.port.or(default_port).context("too many nodes on one host")?;
        let address = Address { host: argument.host.clone(), port };
        if let Some(node) = nodes.iter().find(|node| node.address == address) {
            let is_same_node = node.role == role && argument.name.as_ref().is_none_or(|name| *name == node.name);
            ensure!(is_same_node, "{} already has the address {address}; choose another port", node.name);
            continue;
        }
        let name = argument.name.clone().unwrap_or_else(|| generate_name(nodes, role));
        if let Some(node) = nodes.iter().find(|node| node.name == name) {
            anyhow::bail!("the node at {} already has the name {name}; choose another name", node.address);
        }
        let directories = data_directories.iter().map(|directory| directory.as_ref().join(&name)).collect();
        nodes.push(NodeConfig { role, name, address, listen_address: None, directories, join_existing });
    }
    Ok(())
}

/// Returns `ROLE-N`, with a number above all that are in use.
fn generate_name(nodes: &[NodeConfig], role: NodeRole) -> String {
    let prefix = format!("{role}-");
    let numbers = nodes.iter().filter_map(|node| node.name.strip_prefix(&prefix)?.parse::<u32>().ok());
    format!("{prefix}{}", numbers.max().map_or(0, |number| u64::from(number) + 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan_role(nodes: &mut Vec<NodeConfig>, role: NodeRole, hosts: &str) -> Result<Vec<String>> {
        let hosts = hosts.split(',').map(str::parse).collect::<Result<Vec<_>>>()?;
        plan_nodes(nodes, role, &hosts, &["/data"])?;
        Ok(nodes.iter().map(|node| format!("{}={}", node.name, node.address)).collect())
    }

    #[test]
    fn repeated_hosts_get_consecutive_ports_and_known_hosts_are_skipped() {
        let mut nodes = Vec::new();
        plan_role(&mut nodes, NodeRole::Storage, "a,a,big=b:9").unwrap();
        let expected = ["storage-0=a:7300", "storage-1=a:7301", "big=b:9", "storage-2=c:7300"];
        assert_eq!(plan_role(&mut nodes, NodeRole::Storage, "A, c").unwrap(), expected);
        assert_eq!(nodes[2].directories, [Path::new("/data/big")]);
    }

    #[test]
    fn later_members_join_the_existing_service() {
        let mut nodes = Vec::new();
        plan_role(&mut nodes, NodeRole::Map, "a,b").unwrap();
        plan_role(&mut nodes, NodeRole::Map, "c").unwrap();
        assert_eq!(nodes.iter().map(|node| node.join_existing).collect::<Vec<_>>(), [false, false, true]);
    }

    #[test]
    fn conflicting_and_unsafe_names_are_refused() {
        let mut nodes = Vec::new();
        plan_role(&mut nodes, NodeRole::Map, "a:1").unwrap();
        for (hosts, expected) in [
            ("a:1", "already has the address"),
            ("map-0=b", "already has the name"),
            ("../x=b", "invalid"),
            ("admin=b", "reserved"),
        ] {
            assert!(
                plan_role(&mut nodes, NodeRole::Storage, hosts).unwrap_err().to_string().contains(expected),
                "{hosts}"
            );
        }
    }
}
