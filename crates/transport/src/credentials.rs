//! The cluster's certificate authority, and the certificates that it issues.
//!
//! A certificate has one DNS name, `ROLE.CLUSTER_ID.epochfs.invalid`. It names no host, so that nodes can change their
//! addresses, and it does not expire, so that no connection depends on a clock.

use std::sync::Arc;

use epochfs_protocol::Role;
use epochfs_types::{ClusterId, CredentialId};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};

const NAME_SUFFIX: &str = ".epochfs.invalid";
const AUTHORITY_LABEL: &str = "authority";

/// Credentials cannot be created or loaded.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{context}: {cause}")]
pub struct CredentialsError {
    context: &'static str,
    cause: String,
}

fn add_context<E: ToString>(context: &'static str) -> impl Fn(E) -> CredentialsError {
    // A PEM error lists the bytes of its line, which can hold the private key.
    move |cause| CredentialsError {
        context,
        cause: cause.to_string().split(" [").next().unwrap_or_default().to_owned(),
    }
}

pub(crate) const ROLES: [Role; 4] = [Role::Client, Role::Server, Role::Administrator, Role::Authority];

fn get_role_label(role: Role) -> &'static str {
    match role {
        Role::Client => "client",
        Role::Server => "server",
        Role::Administrator => "administrator",
        Role::Authority => "authority-holder",
    }
}

fn format_name(label: &str, cluster_id: ClusterId) -> String {
    format!("{label}.{cluster_id}{NAME_SUFFIX}")
}

fn parse_name(certificate: &CertificateDer<'_>) -> Option<(String, ClusterId)> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let (label, cluster_id) = certificate.valid_dns_names().next()?.strip_suffix(NAME_SUFFIX)?.split_once('.')?;
    Some((label.to_owned(), ClusterId(cluster_id.parse().ok()?)))
}

/// Returns what `certificate` grants, without verifying its signature.
pub(crate) fn parse_identity(certificate: &CertificateDer<'_>) -> Option<(Role, ClusterId)> {
    let (label, cluster_id) = parse_name(certificate)?;
    Some((ROLES.into_iter().find(|role| get_role_label(*role) == label)?, cluster_id))
}

/// Hashes only the public key. Anyone can turn an ECDSA signature into a second valid one, and so change the hash of
/// the whole certificate.
fn compute_credential_id(certificate: &CertificateDer<'_>) -> Option<CredentialId> {
    let public_key = ParsedCertificate::try_from(certificate).ok()?.subject_public_key_info();
    let hash = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, &public_key);
    Some(CredentialId(u64::from_be_bytes(*hash.as_ref().first_chunk()?)))
}

/// Returns the ID of the credential with which the peer of `tls` has authenticated.
pub(crate) fn get_peer_credential_id(tls: &rustls::CommonState) -> Option<CredentialId> {
    compute_credential_id(tls.peer_certificates()?.first()?)
}

fn create_parameters(label: &str, cluster_id: ClusterId) -> Result<CertificateParams, rcgen::Error> {
    let mut parameters = CertificateParams::new([format_name(label, cluster_id)])?;
    // rcgen's default is 1975, but a machine that has lost its clock starts in 1970.
    parameters.not_before = rcgen::date_time_ymd(1970, 1, 1);
    parameters.distinguished_name.push(DnType::CommonName, format!("epochfs {label} of cluster {cluster_id}"));
    if label == AUTHORITY_LABEL {
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    }
    Ok(parameters)
}

/// rcgen's default is P-384, whose signatures would dominate the cost of a connection; see `journal/design/scale.md`.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// Returns the first certificate section of `pem`, without any key beside it. Its lines end with `\n`.
pub fn extract_certificate_pem(pem: &str) -> String {
    let mut section = String::new();
    for line in pem.lines().map(str::trim).skip_while(|line| !line.starts_with("-----BEGIN CERTIFICATE-----")) {
        section.extend([line, "\n"]);
        if line.starts_with("-----END") {
            break;
        }
    }
    section
}

/// A cluster's certificate authority, with its private key.
pub struct Authority {
    cluster_id: ClusterId,
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Creates an authority with a new key.
    pub fn generate(cluster_id: ClusterId) -> Result<Self, CredentialsError> {
        let generate = || {
            let key = generate_key()?;
            let parameters = create_parameters(AUTHORITY_LABEL, cluster_id)?;
            let certificate_pem = parameters.self_signed(&key)?.pem();
            Ok(Self { cluster_id, certificate_pem, issuer: Issuer::new(parameters, key) })
        };
        generate().map_err(add_context::<rcgen::Error>("cannot create the certificate authority"))
    }

    /// Loads the results of [`Self::get_certificate_pem`] and [`Self::get_key_pem`].
    pub fn from_pem(certificate_pem: &str, key_pem: &str) -> Result<Self, CredentialsError> {
        let (_, cluster_id) = load_authority_certificate(certificate_pem.as_bytes())?;
        let load_issuer =
            || Ok(Issuer::new(create_parameters(AUTHORITY_LABEL, cluster_id)?, KeyPair::from_pem(key_pem)?));
        let issuer = load_issuer().map_err(add_context::<rcgen::Error>("cannot load the authority's private key"))?;
        let authority = Self { cluster_id, certificate_pem: extract_certificate_pem(certificate_pem), issuer };
        authority
            .issue_credentials(Role::Client)
            .map_err(add_context("the authority's key does not match its certificate"))?;
        Ok(authority)
    }

    /// Returns the ID of the cluster.
    pub fn get_cluster_id(&self) -> ClusterId {
        self.cluster_id
    }

    /// Returns the public certificate, which every node and client needs.
    pub fn get_certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    /// Returns the private key, which can issue any role.
    pub fn get_key_pem(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    /// Returns a new identity in PEM format: a certificate for `role`, followed by its private key.
    pub fn issue(&self, role: Role) -> Result<String, CredentialsError> {
        generate_key().and_then(|key| self.sign_key(role, &key)).map_err(add_context("cannot issue a certificate"))
    }

    /// Like [`Self::issue`], but keeps the key of `identity_pem`, and so the credential's ID and its revocation.
    pub fn reissue(&self, role: Role, identity_pem: &str) -> Result<String, CredentialsError> {
        let key = PrivateKeyDer::from_pem_slice(identity_pem.as_bytes())
            .map_err(add_context("cannot load the identity's private key"))?;
        let identity = KeyPair::try_from(&key).and_then(|key| self.sign_key(role, &key));
        identity.map_err(add_context("cannot issue a certificate"))
    }

    fn sign_key(&self, role: Role, key: &KeyPair) -> Result<String, rcgen::Error> {
        let certificate = create_parameters(get_role_label(role), self.cluster_id)?.signed_by(key, &self.issuer)?;
        Ok(certificate.pem() + &key.serialize_pem())
    }

    /// Issues and loads a new identity.
    pub fn issue_credentials(&self, role: Role) -> Result<Credentials, CredentialsError> {
        Credentials::from_pem(&self.certificate_pem, self.issue(role)?)
    }
}

fn load_authority_certificate(pem: &[u8]) -> Result<(CertificateDer<'static>, ClusterId), CredentialsError> {
    let context = "cannot load the authority's certificate";
    let certificate = CertificateDer::from_pem_slice(pem).map_err(add_context(context))?;
    match parse_name(&certificate) {
        Some((label, cluster_id)) if label == AUTHORITY_LABEL => Ok((certificate, cluster_id)),
        _ => Err(add_context(context)("it is not the certificate of an epochfs authority")),
    }
}

#[derive(Clone)]
pub(crate) struct TlsConfiguration {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    /// Only a certificate with the server role has this name, so a client cannot impersonate a node.
    pub server_name: ServerName<'static>,
}

impl TlsConfiguration {
    fn new(
        authority: CertificateDer<'static>,
        certificate: CertificateDer<'static>,
        key: PrivateKeyDer<'static>,
        cluster_id: ClusterId,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let mut provider = rustls::crypto::aws_lc_rs::default_provider();
        // AES-128-GCM is the fastest suite on processors with AES instructions.
        provider.cipher_suites = vec![rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
        // The other groups cost more in each handshake. X25519 has the strength of AES-128.
        provider.kx_groups = vec![rustls::crypto::aws_lc_rs::kx_group::X25519];
        let provider = Arc::new(provider);
        let mut roots = RootCertStore::empty();
        roots.add(authority)?;
        let roots = Arc::new(roots);
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        verifier.verify_client_cert(&certificate, &[], UnixTime::now())?;
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        client.resumption = rustls::client::Resumption::disabled();
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![certificate], key)?;
        server.send_tls13_tickets = 0;
        let server_name = format_name(get_role_label(Role::Server), cluster_id).try_into()?;
        Ok(Self { client: Arc::new(client), server: Arc::new(server), server_name })
    }
}

/// An identity with its private key, and the authority that it trusts.
#[derive(Clone)]
pub struct Credentials {
    role: Role,
    cluster_id: ClusterId,
    id: Option<CredentialId>,
    /// `None` only in a simulation.
    pub(crate) tls: Option<TlsConfiguration>,
}

impl Credentials {
    /// Loads the results of [`Authority::get_certificate_pem`] and [`Authority::issue`].
    pub fn from_pem(authority_pem: impl AsRef<[u8]>, identity_pem: impl AsRef<[u8]>) -> Result<Self, CredentialsError> {
        let (authority, authority_cluster_id) = load_authority_certificate(authority_pem.as_ref())?;
        let context = "cannot load the identity's certificate";
        let certificate = CertificateDer::from_pem_slice(identity_pem.as_ref()).map_err(add_context(context))?;
        let (role, cluster_id) =
            parse_identity(&certificate).ok_or("it grants no epochfs role").map_err(add_context(context))?;
        if cluster_id != authority_cluster_id {
            let cause = format!("its cluster_id is {cluster_id}, but the authority's is {authority_cluster_id}");
            return Err(add_context(context)(cause));
        }
        let key = PrivateKeyDer::from_pem_slice(identity_pem.as_ref())
            .map_err(add_context("cannot load the identity's private key"))?;
        let id = compute_credential_id(&certificate);
        let tls = TlsConfiguration::new(authority, certificate, key, cluster_id)
            .map_err(add_context("the identity is not valid for this authority"))?;
        Ok(Self { role, cluster_id, id, tls: Some(tls) })
    }

    /// Returns credentials that skip TLS, whose random numbers would break the replay of a simulation seed.
    #[cfg(any(test, feature = "simulation"))]
    pub fn simulated(cluster_id: ClusterId, role: Role) -> Self {
        Self { role, cluster_id, id: None, tls: None }
    }

    /// Returns the ID by which the credential is revoked. It is `None` only in a simulation.
    pub fn get_id(&self) -> Option<CredentialId> {
        self.id
    }

    /// Returns the role that the certificate grants.
    pub fn get_role(&self) -> Role {
        self.role
    }

    /// Returns the ID of the cluster that issued the certificate.
    pub fn get_cluster_id(&self) -> ClusterId {
        self.cluster_id
    }
}

impl std::fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&format_name(get_role_label(self.role), self.cluster_id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_and_key_exchange_use_the_documented_algorithms() {
        let authority = Authority::generate(ClusterId(1)).unwrap();
        assert_eq!(authority.issuer.key().algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);
        let identity_key = PrivateKeyDer::from_pem_slice(authority.issue(Role::Client).unwrap().as_bytes()).unwrap();
        assert_eq!(KeyPair::try_from(&identity_key).unwrap().algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);
        let tls = authority.issue_credentials(Role::Client).unwrap().tls.unwrap();
        assert_eq!(tls.client.crypto_provider().kx_groups[0].name(), rustls::NamedGroup::X25519);
    }

    #[test]
    fn certificate_is_valid_on_a_machine_whose_clock_starts_in_1970() {
        let authority = Authority::generate(ClusterId(1)).unwrap();
        let [root, certificate] = [authority.get_certificate_pem(), &authority.issue(Role::Client).unwrap()]
            .map(|pem| CertificateDer::from_pem_slice(pem.as_bytes()).unwrap());
        let mut roots = RootCertStore::empty();
        roots.add(root).unwrap();
        let provider = authority.issue_credentials(Role::Server).unwrap().tls.unwrap().server.crypto_provider().clone();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider).build().unwrap();
        verifier.verify_client_cert(&certificate, &[], UnixTime::since_unix_epoch(std::time::Duration::ZERO)).unwrap();
    }
}
