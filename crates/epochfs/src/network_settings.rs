//! Compares the kernel's network settings with those that the package installs.

use std::net::IpAddr;

use epochfs_config::Address;

const SYSCTL_FILE: &str = include_str!("../../../packaging/60-epochfs.conf");

/// Returns a description of each setting whose value, from `read_value`, is below the package's.
fn list_low_settings(read_value: impl Fn(&str) -> Option<u64>) -> Vec<String> {
    let describe_setting = |line: &str| {
        let (key, required_text) = line.trim_start_matches('-').split_once(" = ")?;
        let (required_value, value) = (required_text.parse::<u64>().ok()?, read_value(key)?);
        (key.starts_with("net.") && value < required_value).then(|| format!("{key} is {value}, not {required_value}"))
    };
    SYSCTL_FILE.lines().filter(|line| !line.starts_with('#')).filter_map(describe_setting).collect()
}

/// Warns of the settings that are too low for a large site, unless `address` shows a cluster on one machine.
pub fn check_network_settings(address: &Address) {
    if address.host == "localhost" || address.host.parse().is_ok_and(|host: IpAddr| host.is_loopback()) {
        return;
    }
    let read_value =
        |key: &str| std::fs::read_to_string(format!("/proc/sys/{}", key.replace('.', "/"))).ok()?.trim().parse().ok();
    let low_settings = list_low_settings(read_value);
    if !low_settings.is_empty() {
        tracing::warn!(
            "kernel settings are too low for more than 1,000 machines: {}. Run `sysctl --system` after installing the package",
            low_settings.join("; ")
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_present_network_settings_below_the_packages_are_listed() {
        let read_value = |key: &str| match key {
            "net.ipv4.neigh.default.gc_thresh3" => Some(1024),
            "net.core.somaxconn" => Some(65535),
            "fs.fuse.max_pages_limit" => Some(256),
            _ => None,
        };
        assert_eq!(list_low_settings(read_value), ["net.ipv4.neigh.default.gc_thresh3 is 1024, not 65536"]);
    }
}
