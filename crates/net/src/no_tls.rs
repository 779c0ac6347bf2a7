//! What stands for [`Roots`] where this crate has no TLS of its own.

/// This build has no TLS of its own, and so no roots.
#[derive(Clone, Debug, Default)]
pub struct Roots(());

impl Roots {
    /// It always fails.
    pub fn from_pem(_pem: &[u8]) -> std::io::Result<Self> {
        Err(unsupported())
    }

    #[cfg(not(target_family = "wasm"))]
    pub(crate) async fn secure<S>(
        &self,
        _stream: S,
        _host: &str,
        _now: lanternway_format::Timestamp,
    ) -> std::io::Result<S> {
        Err(unsupported())
    }
}

fn unsupported() -> std::io::Error {
    if cfg!(target_family = "wasm") {
        return std::io::Error::other(
            "JavaScript has only its host's; in Node, NODE_EXTRA_CA_CERTS adds to them",
        );
    }
    let cause = "this program was built without the feature `tls`";
    std::io::Error::new(std::io::ErrorKind::Unsupported, cause)
}
