//! A client that knows a server by its address alone will take an answer from any of the group's that has not been
//! revoked. One that asks a particular server takes only that one's, since another may have been given its address.

use std::sync::Arc;

use directory::ServerId;
use rustls::{
    CertificateError, DigitallySignedStruct, Error, SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    pki_types::{CertificateDer, ServerName, UnixTime},
};

use crate::{Holder, Identity, Revoked, credentials::GROUP_FILE};

/// Makes every usual check, against whichever server's name the certificate gives.
#[derive(Debug)]
pub struct AnyServer {
    pub verifier: Arc<WebPkiServerVerifier>,
    pub revoked: Revoked,
    pub group: u64,
    pub only: Option<ServerId>,
}

impl ServerCertVerifier for AnyServer {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _dialled: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let chain = [std::slice::from_ref(certificate), intermediates].concat();
        let server =
            Holder::of(&chain).filter(|holder| matches!(holder.identity, Identity::Server(_)));
        if server
            .as_ref()
            .is_some_and(|server| self.revoked.refuses(server))
        {
            return Err(CertificateError::Revoked.into());
        }
        let server = server.ok_or(CertificateError::NotValidForName)?;
        let name = ServerName::try_from(server.identity.to_string())
            .map_err(|_| CertificateError::NotValidForName)?;
        let verified = self.verifier.verify_server_cert(
            certificate,
            intermediates,
            &name,
            ocsp_response,
            now,
        )?;
        if server.group != self.group {
            return Err(Error::General(format!(
                "it is of group {:016x}, and not {:016x}; if that group has taken this one's place by a restore, copy its \
                 admin/{GROUP_FILE} into this credentials folder",
                server.group, self.group
            )));
        }
        if let Some(wanted) = self.only
            && server.identity != Identity::Server(wanted)
        {
            let (_, found) = server.identity.role_and_name();
            return Err(Error::General(format!(
                "server {found} has that address, and not server {wanted}"
            )));
        }
        Ok(verified)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier
            .verify_tls12_signature(message, certificate, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier
            .verify_tls13_signature(message, certificate, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.verifier.supported_verify_schemes()
    }
}
