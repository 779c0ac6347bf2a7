//! Values from and to JavaScript. They go by JSON, so that an unknown field is refused as in any other language.

use js_sys::{JSON, Uint8Array};
use lanternway_app::Failure;
use serde::Serialize;
use serde::de::DeserializeOwned;
use wasm_bindgen::prelude::*;

pub type Answer = Result<JsValue, Thrown>;

/// A failure, as the worker passes it on.
#[derive(Serialize)]
pub struct Thrown {
    kind: &'static str,
    message: String,
}

impl From<Failure> for Thrown {
    fn from(failure: Failure) -> Self {
        let (kind, message) = (failure.kind(), failure.to_string());
        Self { kind, message }
    }
}

impl From<Thrown> for JsValue {
    fn from(thrown: Thrown) -> Self {
        to_js(&thrown)
    }
}

pub fn give(value: impl Serialize) -> Answer {
    Ok(to_js(&value))
}

fn to_js(value: &impl Serialize) -> JsValue {
    let text = serde_json::to_string(value).expect("records have only text as keys");
    JSON::parse(&text).expect("it is JSON")
}

/// Reads the argument of this name.
pub fn take<T: DeserializeOwned>(name: &str, value: &JsValue) -> Result<T, Failure> {
    let text = JSON::stringify(value).ok().and_then(|it| it.as_string());
    let text =
        text.ok_or_else(|| Failure::Input(format!("`{name}` is missing, or not plain data")))?;
    serde_path_to_error::deserialize(&mut serde_json::Deserializer::from_str(&text)).map_err(
        |error| {
            let field = format!("{name}.{}", error.path());
            // The caller never saw that text.
            let place = format!(" at line 1 column {}", error.inner().column());
            let cause = error.inner().to_string().replace(&place, "");
            Failure::Input(format!("`{}`: {cause}", field.trim_end_matches('.')))
        },
    )
}

pub fn bytes(name: &str, value: &JsValue) -> Result<Vec<u8>, Failure> {
    let bytes = value.dyn_ref().map(Uint8Array::to_vec);
    bytes.ok_or_else(|| Failure::Input(format!("`{name}` must be a Uint8Array")))
}
