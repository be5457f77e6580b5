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

    fn open_existing(path: &Path) -> Result<Self> {
        ensure!(
            Self::exists(path),
            "{} has no {AUTHORITY_FILE_NAME}; pass the directory that `epochfs init` created",
            path.display()
        );
        Self::open_or_generate(path)
    }

    /// Gives the cluster at `path` a new authority, which certifies the key of each file again. Returns the files' paths.
    ///
    /// The IDs of the cluster and of the credentials stay. After an interruption, a second call repairs the directory.
    pub fn replace_authority(path: &Path) -> Result<Vec<PathBuf>> {
        let mut files = Self::open_existing(path)?;
        let cluster_id = files.authority.get_cluster_id();
        files.authority = Authority::generate(cluster_id)?;
        let paths = files.list_config_paths()?;
        let render_file = |path: &PathBuf| {
            // `Config::load` would make the relative directories absolute.
            let mut config = Config::parse(&fs::read_to_string(path)?)?;
            let credentials = config.load_credentials()?;
            let actual_id = credentials.get_cluster_id();
            ensure!(actual_id == cluster_id, "it belongs to cluster {actual_id}, not to {cluster_id}");
            config.credentials = CredentialsConfig {
                authority: files.authority.get_certificate_pem().to_owned(),
                identity: files.authority.reissue(credentials.get_role(), &config.credentials.identity)?,
            };
            Ok(render_config(&config))
        };
        let describe_error = |path: &Path| format!("cannot use {}; correct it, or move it away", path.display());
        let texts = paths.iter().map(|path| render_file(path).with_context(|| describe_error(path)));
        for (path, text) in paths.iter().zip(texts.collect::<Result<Vec<_>>>()?) {
            files.write_private_file(path, &text, true)?;
        }
        files.write_authority(true)?;
        File::open(&files.path)?.sync_all()?;
        Ok(paths)
    }

    fn write_authority(&self, may_replace: bool) -> Result<()> {
        // The key's parser reads the first PEM section.
        let pem = format!("{}{}", self.authority.get_key_pem(), self.authority.get_certificate_pem());
        self.write_private_file(&self.path.join(AUTHORITY_FILE_NAME), &pem, may_replace)
    }

    fn list_config_paths(&self) -> Result<Vec<PathBuf>> {
        let mut paths = fs::read_dir(&self.path)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "toml"));
        paths.sort();
        Ok(paths)
    }

    /// Returns a configuration with the addresses of `admin.toml` in `path`, and a new credential for [`Role::Authority`].
    pub fn issue_authority_config(path: &Path) -> Result<Config> {
        let files = Self::open_existing(path)?;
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
            for path in self.list_config_paths()? {
                nodes.extend(Config::load(&path)?.node);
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
            self.write_authority(false)?;
        }
        let mut new_paths = Vec::new();
        for (name, config) in configs {
            let path = self.get_config_path(name);
            if !path.exists() {
                self.write_private_file(&path, &render_config(config), false)?;
                new_paths.push(path);
            }
        }
        File::open(&self.path)?.sync_all()?;
        Ok(new_paths)
    }

    /// Replaces the file of `name`. The node reads it at its next start.
    pub fn replace_config(&self, name: &str, config: &Config) -> Result<()> {
        config.validate()?;
        self.write_private_file(&self.get_config_path(name), &render_config(config), true)
    }

    fn write_private_file(&self, path: &Path, text: &str, may_replace: bool) -> Result<()> {
        let write = || -> std::io::Result<()> {
            // A temporary file has mode 0600.
            let mut file = NamedTempFile::new_in(&self.path)?;
            file.write_all(text.as_bytes())?;
            file.as_file().sync_all()?;
            if may_replace { file.persist(path) } else { file.persist_noclobber(path) }?;
            Ok(())
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}
