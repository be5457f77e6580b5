//! The directory that holds a cluster's certificate authority and the configuration files that it issued.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use epochfs_protocol::Role;
use epochfs_transport::Authority;
use epochfs_types::ClusterId;
use tempfile::NamedTempFile;

use crate::template::render_config;
use crate::{ClusterConfig, Config, CredentialsConfig, NodeConfig};

/// Name, without `.toml`, of the operators' file.
pub const ADMIN_CONFIG_NAME: &str = "admin";
/// Name, without `.toml`, of the file that all clients share.
pub const CLIENT_CONFIG_NAME: &str = "client";
const AUTHORITY_FILE_NAME: &str = "authority.pem";

/// A directory with `authority.pem` and one `NAME.toml` per process. Every file has mode 0600.
pub struct ClusterDirectory {
    path: PathBuf,
    authority: Authority,
}

impl ClusterDirectory {
    /// Returns whether `path` holds a cluster.
    pub fn exists(path: &Path) -> bool {
        path.join(AUTHORITY_FILE_NAME).exists()
    }

    /// Opens the cluster at `path`, or generates a new authority, which is stored with the first file.
    pub fn open_or_generate(path: &Path) -> Result<Self> {
        let path = std::path::absolute(path)?;
        let authority = if Self::exists(&path) {
            let pem_path = path.join(AUTHORITY_FILE_NAME);
            let describe_error = || format!("cannot read the cluster's authority from {}", pem_path.display());
            let pem = fs::read_to_string(&pem_path).with_context(describe_error)?;
            Authority::from_pem(&pem, &pem).with_context(describe_error)?
        } else {
            ensure!(
                !path.join(format!("{ADMIN_CONFIG_NAME}.toml")).exists(),
                "{} has configuration files and no {AUTHORITY_FILE_NAME}; use the directory that `epochfs init` created, \
                 or an empty one for a new cluster",
                path.display()
            );
            Authority::generate(ClusterId(epochfs_runtime::get_random_u64()))?
        };
        Ok(Self { path, authority })
    }

    /// Returns a configuration with the addresses of `admin.toml` in `path`, and a new credential for [`Role::Authority`].
    pub fn issue_authority_config(path: &Path) -> Result<Config> {
        ensure!(
            Self::exists(path),
            "{} has no {AUTHORITY_FILE_NAME}; pass the directory that `epochfs init` created",
            path.display()
        );
        let files = Self::open_or_generate(path)?;
        files.issue_config(&Config::load(&files.get_config_path(ADMIN_CONFIG_NAME))?.cluster, Role::Authority)
    }

    /// Returns the path of the file `name`.toml.
    pub fn get_config_path(&self, name: &str) -> PathBuf {
        self.path.join(format!("{name}.toml"))
    }

    /// Returns the `[node]` tables of the directory's files.
    pub fn list_nodes(&self) -> Result<Vec<NodeConfig>> {
        let mut nodes = Vec::new();
        if Self::exists(&self.path) {
            for entry in fs::read_dir(&self.path)? {
                let path = entry?.path();
                if path.extension().is_some_and(|extension| extension == "toml") {
                    nodes.extend(Config::load(&path)?.node);
                }
            }
        }
        Ok(nodes)
    }

    /// Returns a configuration with new credentials for `role`, and defaults for everything else.
    pub fn issue_config(&self, cluster: &ClusterConfig, role: Role) -> Result<Config> {
        let credentials = CredentialsConfig {
            authority: self.authority.get_certificate_pem().to_owned(),
            identity: self.authority.issue(role)?,
        };
        Ok(Config {
            node: None,
            map: Default::default(),
            metadata: Default::default(),
            storage: Default::default(),
            process: Default::default(),
            cluster: cluster.clone(),
            credentials,
        })
    }

    /// Writes each named configuration whose file is missing, and returns the paths of the new files.
    ///
    /// If a configuration is invalid, nothing is written.
    pub fn write_configs(&self, configs: &[(String, Config)]) -> Result<Vec<PathBuf>> {
        for (name, config) in configs {
            config.validate().with_context(|| format!("invalid configuration for {name}"))?;
        }
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&self.path)
            .with_context(|| format!("cannot create the directory {}", self.path.display()))?;
        if !Self::exists(&self.path) {
            // The key's parser reads the first PEM section.
            let pem = format!("{}{}", self.authority.get_key_pem(), self.authority.get_certificate_pem());
            self.write_private_file(&self.path.join(AUTHORITY_FILE_NAME), &pem)?;
        }
        let mut new_paths = Vec::new();
        for (name, config) in configs {
            let path = self.get_config_path(name);
            if !path.exists() {
                self.write_private_file(&path, &render_config(config))?;
                new_paths.push(path);
            }
        }
        File::open(&self.path)?.sync_all()?;
        Ok(new_paths)
    }

    /// Replaces the file of `name`. The node reads it at its next start.
    pub fn replace_config(&self, name: &str, config: &Config) -> Result<()> {
        config.validate()?;
        std::fs::remove_file(self.get_config_path(name))?;
        self.write_private_file(&self.get_config_path(name), &render_config(config))
    }

    fn write_private_file(&self, path: &Path, text: &str) -> Result<()> {
        let write = || -> std::io::Result<()> {
            // A temporary file has mode 0600.
            let mut file = NamedTempFile::new_in(&self.path)?;
            file.write_all(text.as_bytes())?;
            file.as_file().sync_all()?;
            file.persist_noclobber(path)?;
            Ok(())
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}
