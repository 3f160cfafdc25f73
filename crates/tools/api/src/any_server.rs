//! A client knows a server by its address alone, and will take an answer from any of the group's
//! that has not been revoked.

use std::sync::Arc;

use rustls::{
    CertificateError, DigitallySignedStruct, Error, SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    pki_types::{CertificateDer, ServerName, UnixTime},
};

use crate::{Holder, Identity, Revoked};

/// Makes every usual check, against whichever server's name the certificate gives.
#[derive(Debug)]
pub struct AnyServer {
    pub verifier: Arc<WebPkiServerVerifier>,
    pub revoked: Revoked,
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
        let name = server
            .and_then(|server| ServerName::try_from(server.identity.to_string()).ok())
            .ok_or(CertificateError::NotValidForName)?;
        self.verifier
            .verify_server_cert(certificate, intermediates, &name, ocsp_response, now)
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
