//! Who may talk to a cluster: one authority, and the certificates that it signs.
//!
//! A credentials file is PEM, so `curl` and `openssl` can read it. It holds the owner's certificate, the authority's
//! certificate and the owner's key. The admin's also holds the authority's key, and so can issue others.

use std::fmt;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_files::{about, sync_parent};
use pem::Pem;
use rcgen::{BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, SanType};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, UnixTime};
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, ClientConfig, ServerConfig};
use serde::{Deserialize, Serialize};
use webpki::{EndEntityCert, KeyUsage};

use crate::tls::{self, PROVIDER, Trust};

/// A certificate names its role in a URI that starts with this. The number is the format's version.
const ROLE_PREFIX: &str = "ledgerline:1/";
/// The host name in every machine's certificate, for clients such as Prometheus that must check one.
const SERVER_NAME: &str = "ledgerline";
/// The PEM labels of a file's blocks, in order. Only the admin's has the last.
const LABELS: [&str; 4] = ["CERTIFICATE", "CERTIFICATE", "PRIVATE KEY", "LEDGERLINE AUTHORITY KEY"];
const NAME_BYTES_MAX: usize = 64;
const FILE_BYTES_MAX: u64 = 64 << 10;

/// What a holder of credentials is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// An agent. Only machines serve, vote and run nodes.
    Machine,
    /// Whoever made the cluster. The admin may act on any run and any machine.
    Admin,
    /// A user, who may act on their own runs.
    Modeler(String),
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Machine => f.write_str("machine"),
            Self::Admin => f.write_str("admin"),
            Self::Modeler(name) => write!(f, "modeler {name}"),
        }
    }
}

impl Role {
    /// Refuses a role for which no credentials could be made.
    pub fn check(&self) -> io::Result<()> {
        self.uri().map(drop)
    }

    fn uri(&self) -> io::Result<String> {
        let Self::Modeler(name) = self else { return Ok(format!("{ROLE_PREFIX}{self}")) };
        let plain = name.starts_with(|c: char| c.is_ascii_alphanumeric())
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-@".contains(&byte));
        // The other roles' names are refused so that no list of owners can be misread.
        if !plain || name.len() > NAME_BYTES_MAX || ["admin", "machine"].contains(&name.to_lowercase().as_str()) {
            return Err(invalid(format!(
                "{name:?} can't be a modeler's name: use up to {NAME_BYTES_MAX} ASCII letters, digits and . _ - @, \
                 starting with a letter or digit, and not \"admin\" or \"machine\""
            )));
        }
        Ok(format!("{ROLE_PREFIX}modeler/{name}"))
    }

    /// The role that `certificate` claims. The caller has checked who signed it.
    pub(crate) fn named_in(certificate: &CertificateDer<'_>) -> Option<Self> {
        let parsed = EndEntityCert::try_from(certificate).ok()?;
        match parsed.valid_uri_names().next()?.strip_prefix(ROLE_PREFIX)? {
            "machine" => Some(Self::Machine),
            "admin" => Some(Self::Admin),
            other => Some(Self::Modeler(other.strip_prefix("modeler/")?.to_owned())),
        }
    }
}

/// One holder's keys for one cluster.
#[derive(Clone)]
pub struct Credentials {
    role: Role,
    certificate: CertificateDer<'static>,
    authority: CertificateDer<'static>,
    key: Vec<u8>,
    authority_key: Option<Vec<u8>>,
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Credentials({})", self.role)
    }
}

impl Credentials {
    /// Makes a new cluster's authority, and returns the admin's credentials, which hold it.
    pub fn new_cluster() -> io::Result<Self> {
        let key = new_key()?;
        let authority = authority_params().self_signed(&key).map_err(io::Error::other)?;
        sign(Role::Admin, authority.der().clone(), key)
    }

    /// Makes credentials for a machine, a modeler or another admin. Only an admin's can.
    pub fn issue(&self, role: Role) -> io::Result<Self> {
        let Some(key) = &self.authority_key else {
            return Err(invalid(format!(
                "these are the credentials of {}: only the admin's can issue others",
                self.role
            )));
        };
        sign(role, self.authority.clone(), KeyPair::try_from(&key[..]).map_err(invalid)?)
    }

    /// Whose they are.
    pub fn role(&self) -> &Role {
        &self.role
    }

    /// The text of their file. It holds the private key.
    pub fn to_pem(&self) -> String {
        let blocks =
            [&self.certificate[..], &self.authority, &self.key].into_iter().chain(self.authority_key.as_deref());
        let blocks: Vec<_> = LABELS.iter().zip(blocks).map(|(label, der)| Pem::new(label, der)).collect();
        pem::encode_many_config(&blocks, pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF))
    }

    /// Parses the text of a file, and checks that its parts belong together.
    pub fn from_pem(text: impl AsRef<[u8]>) -> io::Result<Self> {
        let damaged = || invalid("not Ledgerline credentials, or damaged ones: ask the cluster's admin for new ones");
        let blocks = pem::parse_many(text).map_err(|_| damaged())?;
        let [certificate, authority, key, rest @ ..] = &blocks[..] else { return Err(damaged()) };
        if !blocks.iter().map(Pem::tag).eq(LABELS.into_iter().take(blocks.len())) {
            return Err(damaged());
        }
        let certificate = CertificateDer::from(certificate.contents().to_vec());
        let credentials = Self {
            role: Role::named_in(&certificate).ok_or_else(damaged)?,
            certificate,
            authority: authority.contents().to_vec().into(),
            key: key.contents().to_vec(),
            authority_key: rest.first().map(|key| key.contents().to_vec()),
        };
        credentials.trust(false).check(&credentials.certificate).map_err(|_| damaged())?;
        credentials.certified_key().map_err(|_| damaged())?;
        Ok(credentials)
    }

    /// Reads a file. One that other users can read is refused, as its key may no longer be private.
    pub fn load(path: &Path) -> io::Result<Self> {
        let load = || {
            let file = std::fs::File::open(path)?;
            let mut text = Vec::new();
            (&file).take(FILE_BYTES_MAX).read_to_end(&mut text)?;
            let credentials = Self::from_pem(text)?;
            if file.metadata()?.permissions().mode() & 0o077 != 0 {
                return Err(invalid("other users have access to this file, which holds a key: run `chmod 600` on it"));
            }
            Ok(credentials)
        };
        load().map_err(about(path))
    }

    /// Writes a new file with mode 600, whole or not at all. It never replaces one, which may hold a cluster's only key.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        let save = || {
            let folder = std::path::absolute(path)?.parent().ok_or(ErrorKind::IsADirectory)?.to_owned();
            let mut file = tempfile::NamedTempFile::new_in(folder)?;
            file.write_all(self.to_pem().as_bytes())?;
            file.as_file().sync_all()?;
            file.persist_noclobber(path)?;
            sync_parent(path)
        };
        save().map_err(about(path))
    }

    pub(crate) fn client_config(&self) -> io::Result<ClientConfig> {
        tls::client(self.certified_key()?, self.trust(true))
    }

    pub(crate) fn server_config(&self) -> io::Result<ServerConfig> {
        if self.role != Role::Machine {
            return Err(invalid(format!("an agent needs a machine's credentials, and these are for {}", self.role)));
        }
        tls::server(self.certified_key()?, self.trust(false))
    }

    fn certified_key(&self) -> io::Result<Arc<CertifiedKey>> {
        let key = PrivatePkcs8KeyDer::from(self.key.clone()).into();
        Ok(Arc::new(CertifiedKey::from_der(vec![self.certificate.clone()], key, &PROVIDER).map_err(invalid)?))
    }

    fn trust(&self, machines_only: bool) -> SignedBy {
        SignedBy { authority: self.authority.clone(), machines_only }
    }
}

fn authority_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Ledgerline cluster");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params
}

/// P-256 is as strong as the rest of a connection. With the library's default, P-384, a handshake takes many times as
/// long, and a new leader has one to make with every machine.
fn new_key() -> io::Result<KeyPair> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).map_err(io::Error::other)
}

fn sign(role: Role, authority: CertificateDer<'static>, authority_key: KeyPair) -> io::Result<Credentials> {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, role.to_string());
    params.subject_alt_names = vec![SanType::URI(role.uri()?.try_into().map_err(invalid)?)];
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    if role == Role::Machine {
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        params.subject_alt_names.push(SanType::DnsName(SERVER_NAME.try_into().map_err(invalid)?));
    }
    let key = new_key()?;
    let signed = params.signed_by(&key, &Issuer::new(authority_params(), &authority_key)).map_err(io::Error::other)?;
    let authority_key = (role == Role::Admin).then(|| authority_key.serialize_der());
    Ok(Credentials { role, certificate: signed.der().clone(), authority, key: key.serialize_der(), authority_key })
}

/// Believes the certificates that a cluster's authority has signed itself, with no intermediates.
#[derive(Debug)]
struct SignedBy {
    authority: CertificateDer<'static>,
    machines_only: bool,
}

impl Trust for SignedBy {
    const RAW_KEYS: bool = false;

    fn check(&self, shown: &CertificateDer<'_>) -> Result<(), rustls::Error> {
        // Certificates don't expire, and are checked at a fixed date, so that a wrong clock can't lock a machine out.
        let date = UnixTime::since_unix_epoch(Duration::from_secs(1_800_000_000));
        let usage = if self.machines_only { KeyUsage::server_auth() } else { KeyUsage::client_auth() };
        let verify = || {
            let anchors = [webpki::anchor_from_trusted_cert(&self.authority)?];
            let algorithms = PROVIDER.signature_verification_algorithms.all;
            EndEntityCert::try_from(shown)?
                .verify_for_usage(algorithms, &anchors, &[], date, usage, None, None)
                .map(drop)
        };
        verify().map_err(|_| CertificateError::UnknownIssuer.into())
    }
}

fn invalid(why: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidInput, why.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_machine_of_this_cluster_passes_as_a_server() {
        let admin = Credentials::new_cluster().unwrap();
        let modeler = admin.issue(Role::Modeler("ana".into())).unwrap();
        let stranger = Credentials::new_cluster().unwrap().issue(Role::Machine).unwrap();
        let passes = |shown: &Credentials| modeler.trust(true).check(&shown.certificate).is_ok();
        assert!(passes(&admin.issue(Role::Machine).unwrap()));
        assert!(!passes(&modeler) && !passes(&admin) && !passes(&stranger));
    }

    #[test]
    fn a_machine_certificate_signed_with_a_modelers_key_is_refused() {
        let admin = Credentials::new_cluster().unwrap();
        let modeler = admin.issue(Role::Modeler("ana".into())).unwrap();
        let homemade =
            sign(Role::Machine, admin.authority.clone(), KeyPair::try_from(&modeler.key[..]).unwrap()).unwrap();
        assert!(admin.trust(false).check(&homemade.certificate).is_err());
    }
}
