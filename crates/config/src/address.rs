//! The `host:port` address of a node.

use std::fmt;
use std::net::{IpAddr, Ipv6Addr};
use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};
use serde::{Deserialize, Serialize};

/// A host name or IP address, with a port.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Address {
    /// In lower case. An IPv6 address is in brackets.
    pub host: String,
    /// The TCP port.
    pub port: u16,
}

impl Address {
    /// Returns the address that a node binds to accept connections to this one.
    ///
    /// A host name can resolve to a loopback address on the machine that has the name, so the node then listens on
    /// every interface, with IPv4 and IPv6.
    pub fn get_listen_address(&self) -> Self {
        let is_literal = self.host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok() || self.host == "localhost";
        Self { host: if is_literal { self.host.clone() } else { "[::]".to_owned() }, port: self.port }
    }
}

/// Splits `HOST` or `HOST:PORT`.
pub(crate) fn parse_host_and_port(text: &str) -> Result<(String, Option<u16>)> {
    let text = text.trim();
    let (host, port) = match text.rsplit_once(':') {
        Some((host, port)) if !text.ends_with(']') => (host, Some(port)),
        _ => (text, None),
    };
    let is_valid_host = match host.strip_prefix('[').and_then(|host| host.strip_suffix(']')) {
        Some(literal) => literal.parse::<Ipv6Addr>().is_ok(),
        None => !host.is_empty() && host.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c)),
    };
    ensure!(
        is_valid_host,
        "address {text:?} has an invalid host; expected a form such as server7:7300 or [fd00::7]:7300"
    );
    let parse_port = |port: &str| {
        let port = port.parse().ok().filter(|port| *port != 0);
        port.with_context(|| format!("address {text:?} has an invalid port; expected a number from 1 to 65535"))
    };
    Ok((host.to_ascii_lowercase(), port.map(parse_port).transpose()?))
}

impl FromStr for Address {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (host, port) = parse_host_and_port(text)?;
        Ok(Self { host, port: port.with_context(|| format!("address {text:?} has no port; expected HOST:PORT"))? })
    }
}

impl TryFrom<String> for Address {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listen_address_is_the_wildcard_only_for_host_names() {
        let cases = [
            (" Server7:7300 ", "[::]:7300"),
            ("10.0.0.7:7300", "10.0.0.7:7300"),
            ("[fd00::7]:7300", "[fd00::7]:7300"),
            ("localhost:7300", "localhost:7300"),
        ];
        for (text, expected) in cases {
            assert_eq!(text.parse::<Address>().unwrap().get_listen_address().to_string(), expected);
        }
    }

    #[test]
    fn invalid_addresses_are_refused_with_the_cause() {
        let cases =
            [("server7", "no port"), ("server7:0", "invalid port"), ("fd00::7", "invalid host"), (":1", "host")];
        for (text, expected) in cases {
            assert!(text.parse::<Address>().unwrap_err().to_string().contains(expected), "{text}");
        }
    }
}
