//! The one list of steps at which a start can be refused for its files. `--check` takes the same steps.

use std::{path::Path, sync::Arc};

use lanternway_files::{config::FileError, keyring::Keyring};
use lanternway_format::{Document, Network, PublicKey, Signer};
use lanternway_judge::{Judge, Knowledge};
use lanternway_monitor::evidence::EvidenceFolder;
use lanternway_protocol::{Authority, Start, StartError, StoragePlace, Stored, note_lost_records};

use crate::{
    Config, Error,
    driver::machine_clocks,
    files::voids,
    store::{DOCUMENTS_FOLDER, Store},
};

/// How the steps that would change something are taken. A start takes them, and a check only asks whether it could.
pub(crate) trait Opener {
    type Store;
    type Archive;

    fn store(
        &self,
        config: &Config,
        network: &Network,
        identity: PublicKey,
    ) -> Result<(Self::Store, Stored), Error>;

    /// Also says whether it holds a document.
    async fn archive(
        &self,
        folder: &Path,
        network: &Arc<Network>,
    ) -> Result<(Self::Archive, bool), Error>;
}

pub(crate) struct Opened<O: Opener> {
    pub config: Config,
    pub network: Arc<Network>,
    pub keyring: Keyring,
    pub signer: Signer,
    pub store: O::Store,
    pub stored: Stored,
    pub archive: O::Archive,
    pub evidence: Arc<EvidenceFolder>,
}

pub(crate) async fn open<O: Opener>(config_file: &Path, opener: &O) -> Result<Opened<O>, Error> {
    let config = Config::load(config_file)?;
    (config.check_apart()).map_err(|cause| FileError::new(config_file, cause))?;
    let network = Arc::new(lanternway_files::read_network(&config.network)?);
    voids::check(&config.keys, &network, &config.network)?;
    voids::check_is_whole(&config, &network)?;
    let keyring = Keyring::new(&config.keys);
    let signer = own_signer(&keyring, &config)?;
    let (store, mut stored) = opener.store(&config, &network, signer.identity)?;
    let documents = config.data_dir.join(DOCUMENTS_FOLDER);
    let (archive, has_document) = opener.archive(&documents, &network).await?;
    if has_document && !stored.keys().any(|(place, _)| *place == StoragePlace::Disk) {
        note_lost_records(&mut stored);
    }
    let evidence = EvidenceFolder::new(&config.data_dir);
    evidence.reserve_void(&mut stored, &network)?;
    Ok(Opened {
        config,
        network,
        keyring,
        signer,
        store,
        stored,
        archive,
        evidence,
    })
}

/// The last step. It does nothing until it is driven.
pub(crate) fn restore(
    network: &Arc<Network>,
    signer: &Signer,
    knowledge: Arc<Knowledge>,
    stored: Stored,
    document: Option<Document>,
) -> Result<Authority, StartError> {
    Authority::new(Start {
        network: network.clone(),
        signer: signer.clone(),
        judge: Box::new(Judge::new(knowledge)),
        stored,
        document: document.map(|it| (*it).clone()),
        seed: rand::random(),
        now: machine_clocks(),
    })
}

/// The newest signing key. A successor's may lie in the folder too, and then the data folder tells whose this host is.
fn own_signer(keyring: &Keyring, config: &Config) -> Result<Signer, FileError> {
    let newest = keyring.signer()?;
    let signers: Vec<_> = keyring.signers()?.into_iter().flatten().collect();
    let Some(other) = signers.iter().rfind(|it| it.identity != newest.identity) else {
        return Ok(newest);
    };
    let owner = Store::owner(config)?;
    let own = signers.iter().rfind(|it| Some(it.identity) == owner);
    own.cloned().ok_or_else(|| {
        let (one, other) = (other.certificate.serial, newest.certificate.serial);
        let cause = format!(
            "signing-{one}.key and signing-{other}.key belong to different authorities; each needs its own `keys` and `data_dir`"
        );
        FileError::new(&config.keys, cause)
    })
}
