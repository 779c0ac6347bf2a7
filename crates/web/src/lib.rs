//! The client of the Lanternway directory as WebAssembly. The package in `npm/` runs it in a worker.
//!
//! It only converts. Each method of [`Core`] becomes one of the package's `Client`, with its types and its comment.

#![cfg(target_family = "wasm")]

mod convert;

use lanternway_app::{App, Failure, Options};
use lanternway_client::Network;
use lanternway_files::fs;
use wasm_bindgen::prelude::*;

use crate::convert::{Answer, Thrown, bytes, give, take};

/// Has `report` called with the text of a panic, after which this instance is of no use.
#[wasm_bindgen(js_name = reportPanics)]
pub fn report_panics(report: js_sys::Function) {
    thread_local!(static REPORT: std::cell::Cell<Option<js_sys::Function>> = const { std::cell::Cell::new(None) });
    REPORT.set(Some(report));
    std::panic::set_hook(Box::new(|panic| {
        if let Some(report) = REPORT.take() {
            let _ = report.call1(&JsValue::NULL, &panic.to_string().into());
        }
    }));
}

/// The id of the network that these options name.
#[wasm_bindgen(js_name = networkId)]
pub fn network_id(options: JsValue) -> Result<String, Thrown> {
    let options: Options = take("options", &options)?;
    let network: Network = options.network.parse().map_err(Failure::input)?;
    Ok(network.id().to_string())
}

/// Reads the state folder, and starts to follow the list. It must be called in a turn of `files`.
#[wasm_bindgen]
pub fn open(options: JsValue, files: fs::Host) -> Result<Core, Thrown> {
    fs::mount(files);
    let app = App::open(take("options", &options)?)?;
    let following = app.clone().follow();
    wasm_bindgen_futures::spawn_local(async { match following.await {} });
    Ok(Core(app))
}

/// A client.
#[wasm_bindgen]
pub struct Core(App);

#[wasm_bindgen]
impl Core {
    /// Whether any guards have been drawn or read. Only the worker calls it.
    #[wasm_bindgen(js_name = __hasGuards)]
    pub fn has_guards(&self) -> bool {
        self.0.has_guards()
    }

    /// Brings the client up to the current period, even if it is dormant. It fails if no list may be used afterwards.
    #[wasm_bindgen(unchecked_return_type = "Refresh")]
    pub async fn refresh(&self) -> Answer {
        give(self.0.refresh().await?)
    }

    /// Waits until a list of a later period is in use. With 0, any list will do.
    #[wasm_bindgen(js_name = listAfter, unchecked_return_type = "Status")]
    pub async fn list_after(
        &self,
        #[wasm_bindgen(unchecked_param_type = "number")] period: JsValue,
    ) -> Answer {
        give(self.0.list_after(take("period", &period)?).await)
    }

    /// What the client holds, and how it fares.
    #[wasm_bindgen(unchecked_return_type = "Status")]
    pub fn status(&self) -> Answer {
        give(self.0.status())
    }

    /// A path from the first of the client's guards that fits.
    #[wasm_bindgen(unchecked_return_type = "Path")]
    pub fn path(
        &self,
        #[wasm_bindgen(unchecked_param_type = "Route & { port: number }")] route: JsValue,
    ) -> Answer {
        give(self.0.path(&take("route", &route)?)?)
    }

    /// One relay, in proportion to the weight that it gives to the position.
    #[wasm_bindgen(unchecked_return_type = "Hop")]
    pub fn choose(
        &self,
        #[wasm_bindgen(unchecked_param_type = "Choice")] choice: JsValue,
    ) -> Answer {
        give(self.0.choose(&take("choice", &choice)?)?)
    }

    /// The keys of the hop with this `target`, given the proof that it sent. If it needs none, `proof` is ignored.
    #[wasm_bindgen(unchecked_return_type = "Keys")]
    pub fn keys(
        &self,
        #[wasm_bindgen(unchecked_param_type = "string")] target: JsValue,
        #[wasm_bindgen(unchecked_param_type = "Uint8Array")] proof: JsValue,
    ) -> Answer {
        give(self.0.keys(
            &take::<String>("target", &target)?,
            &bytes("proof", &proof)?,
        )?)
    }

    /// The three guards that the client prefers among those that it can use, the best first.
    #[wasm_bindgen(unchecked_return_type = "Relay[]")]
    pub fn guards(&self) -> Answer {
        give(self.0.guards()?)
    }

    /// The relays that paths may use.
    #[wasm_bindgen(unchecked_return_type = "Relay[]")]
    pub fn relays(&self) -> Answer {
        give(self.0.relays()?)
    }

    /// The one among them that has this id or first address.
    #[wasm_bindgen(unchecked_return_type = "Relay | null")]
    pub fn relay(&self, #[wasm_bindgen(unchecked_param_type = "string")] name: JsValue) -> Answer {
        give(self.0.relay(&take::<String>("name", &name)?)?)
    }

    /// The network's parameters, by name. None is zero.
    #[wasm_bindgen(unchecked_return_type = "Record<string, number>")]
    pub fn params(&self) -> Answer {
        give(self.0.params()?)
    }

    /// The parameters that may be zero or negative.
    #[wasm_bindgen(js_name = intParams, unchecked_return_type = "Record<string, number>")]
    pub fn int_params(&self) -> Answer {
        give(self.0.int_params()?)
    }

    /// The list's shared random value.
    #[wasm_bindgen(unchecked_return_type = "SharedRandom")]
    pub fn random(&self) -> Answer {
        give(self.0.random()?)
    }

    /// Up to `count` relays that are responsible for `key` by that value, the first choice first.
    /// It fails if the value wasn't drawn, unless the options accept that.
    #[wasm_bindgen(js_name = responsibleFor, unchecked_return_type = "Relay[]")]
    pub fn responsible_for(
        &self,
        #[wasm_bindgen(unchecked_param_type = "Uint8Array")] key: JsValue,
        #[wasm_bindgen(unchecked_param_type = "number")] count: JsValue,
    ) -> Answer {
        give((self.0).responsible_for(&bytes("key", &key)?, take("count", &count)?)?)
    }

    /// Fetches the annex, which has each relay's nickname. A client that holds only the map can't.
    #[wasm_bindgen(unchecked_return_type = "Details[]")]
    pub async fn details(&self) -> Answer {
        give(self.0.details().await?)
    }

    /// The list's signed text, or the map's.
    #[wasm_bindgen(unchecked_return_type = "string")]
    pub fn document(&self) -> Answer {
        give(self.0.document()?)
    }

    /// The signed text of the list of this period among the status's splits.
    #[wasm_bindgen(js_name = splitDocument, unchecked_return_type = "string | null")]
    pub fn split_document(
        &self,
        #[wasm_bindgen(unchecked_param_type = "number")] period: JsValue,
    ) -> Answer {
        give(self.0.split_document(take("period", &period)?))
    }

    /// Replaces the mirrors that the option `mirrors` named.
    #[wasm_bindgen(js_name = setMirrors)]
    pub fn set_mirrors(
        &self,
        #[wasm_bindgen(unchecked_param_type = "string[]")] urls: JsValue,
    ) -> Result<(), Thrown> {
        Ok(self.0.set_mirrors(&take::<Vec<_>>("urls", &urls)?)?)
    }

    /// Takes the MMDB files by which wishes find relays' countries and autonomous systems. An empty one stands for none.
    #[wasm_bindgen(js_name = setGeography)]
    pub fn set_geography(
        &self,
        #[wasm_bindgen(unchecked_param_type = "Uint8Array")] countries: JsValue,
        #[wasm_bindgen(unchecked_param_type = "Uint8Array")] systems: JsValue,
    ) -> Result<(), Thrown> {
        Ok((self.0).set_geography(bytes("countries", &countries)?, bytes("systems", &systems)?)?)
    }

    /// Verifies and holds a list that was shipped or carried in. Returns whether it is newer than the one held.
    #[wasm_bindgen(js_name = importList, unchecked_return_type = "boolean")]
    pub async fn import_list(
        &self,
        #[wasm_bindgen(unchecked_param_type = "Uint8Array")] text: JsValue,
    ) -> Answer {
        give(self.0.import_list(&bytes("text", &text)?).await?)
    }

    /// A dormant client sends nothing by itself. On waking it catches up at once.
    #[wasm_bindgen(js_name = setDormant)]
    pub fn set_dormant(
        &self,
        #[wasm_bindgen(unchecked_param_type = "boolean")] dormant: JsValue,
    ) -> Result<(), Thrown> {
        self.0.set_dormant(take("dormant", &dormant)?);
        Ok(())
    }

    /// Says what the app can connect to from now on.
    #[wasm_bindgen(js_name = setReach)]
    pub async fn set_reach(
        &self,
        #[wasm_bindgen(unchecked_param_type = "Reach")] reach: JsValue,
    ) -> Result<(), Thrown> {
        self.0.set_reach(take("reach", &reach)?).await?;
        Ok(())
    }

    /// Has the client add this many milliseconds to the system's time, in place of any earlier offset.
    #[wasm_bindgen(js_name = setClockOffset)]
    pub fn set_clock_offset(
        &self,
        #[wasm_bindgen(unchecked_param_type = "number")] offset: JsValue,
    ) -> Result<(), Thrown> {
        self.0.set_clock_offset(take("offset", &offset)?)?;
        Ok(())
    }

    /// Stores what is held, and fails if that takes over 20 s. It is needed only if the status has `unsaved`.
    pub async fn flush(&self) -> Result<(), Thrown> {
        self.0.flush().await?;
        Ok(())
    }
}
