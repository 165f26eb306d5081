//! The TLS settings that nodes, agents and clients share: TLS 1.3 only, both ends verified, no resumption.

use std::fmt::Debug;
use std::io;
use std::net::Ipv4Addr;
use std::sync::{Arc, LazyLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, ResolvesClientCert};
use rustls::crypto::ring::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256};
use rustls::crypto::{self, CryptoProvider};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, ResolvesServerCert};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig, SignatureScheme};

#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but it is small enough to link into every node")]
pub(crate) static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let cipher_suites = vec![TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256];
    // The provider would choose P-384, which takes most of a handshake's time.
    let kx_groups = vec![crypto::ring::kx_group::X25519, crypto::ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..crypto::ring::default_provider() })
});

/// Decides whose key to believe. Host names play no part, since machines move and their keys stay.
pub(crate) trait Trust: Debug + Send + Sync + 'static {
    /// Whether peers show bare public keys (RFC 7250) rather than certificates.
    const RAW_KEYS: bool;

    /// Accepts or refuses what the other end has shown.
    fn check(&self, shown: &CertificateDer<'_>) -> Result<(), Error>;
}

/// The name that clients ask for. An address is not sent in the handshake, and [`Trust`] never looks at it.
pub(crate) fn any_server() -> ServerName<'static> {
    ServerName::from(Ipv4Addr::UNSPECIFIED)
}

pub(crate) fn client<T: Trust>(own: Arc<CertifiedKey>, trust: T) -> io::Result<ClientConfig> {
    let own: Arc<dyn ResolvesClientCert> = match T::RAW_KEYS {
        true => Arc::new(AlwaysResolvesClientRawPublicKeys::new(own)),
        false => Arc::new(SingleCertAndKey::from(own)),
    };
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(io::Error::other)?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Verifier(trust)))
        .with_client_cert_resolver(own);
    config.resumption = rustls::client::Resumption::disabled();
    Ok(config)
}

pub(crate) fn server<T: Trust>(own: Arc<CertifiedKey>, trust: T) -> io::Result<ServerConfig> {
    let own: Arc<dyn ResolvesServerCert> = match T::RAW_KEYS {
        true => Arc::new(AlwaysResolvesServerRawPublicKeys::new(own)),
        false => Arc::new(SingleCertAndKey::from(own)),
    };
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(io::Error::other)?
        .with_client_cert_verifier(Arc::new(Verifier(trust)))
        .with_cert_resolver(own);
    config.send_tls13_tickets = 0;
    Ok(config)
}

/// Adapts a [`Trust`] to rustls, which checks that the other end holds the private half of the key that it showed.
#[derive(Debug)]
struct Verifier<T>(T);

/// The methods that rustls's two verifier traits have in common.
macro_rules! signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            shown: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            match T::RAW_KEYS {
                true => crypto::verify_tls13_signature_with_raw_key(message, &shown[..].into(), signature, algorithms),
                false => crypto::verify_tls13_signature(message, shown, signature, algorithms),
            }
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            PROVIDER.signature_verification_algorithms.supported_schemes()
        }

        fn requires_raw_public_keys(&self) -> bool {
            T::RAW_KEYS
        }
    };
}

impl<T: Trust> ServerCertVerifier for Verifier<T> {
    signature_checks!();

    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.0.check(shown).map(|()| ServerCertVerified::assertion())
    }
}

impl<T: Trust> ClientCertVerifier for Verifier<T> {
    signature_checks!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.0.check(shown).map(|()| ClientCertVerified::assertion())
    }
}
