//! Between C's strings and Rust's values.

use std::ffi::{CStr, CString, c_char};
use std::panic::{AssertUnwindSafe, catch_unwind};

use lanternway_app::{Failure, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A string from the host. Only C makes one, and it is null or lasts for the call.
#[repr(transparent)]
pub struct Text(*const c_char);

impl Text {
    pub(crate) const NULL: Self = Self(std::ptr::null());

    pub(crate) fn optional(&self, name: &str) -> Result<Option<&str>> {
        // SAFETY: the host vouches for a pointer that isn't null.
        let text = (!self.0.is_null()).then(|| unsafe { CStr::from_ptr(self.0) });
        (text.map(CStr::to_str).transpose())
            .map_err(|_| Failure::Input(format!("{name} is not UTF-8")))
    }

    pub(crate) fn needed(&self, name: &str) -> Result<&str> {
        (self.optional(name)?).ok_or_else(|| Failure::Input(format!("{name} is NULL")))
    }

    pub(crate) fn json<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        serde_json::from_str(self.needed(name)?)
            .map_err(|cause| Failure::Input(format!("{name} can't be read: {cause}")))
    }
}

/// `start` must be null, or have `length` bytes for as long as they are used.
pub(crate) unsafe fn bytes<'a>(start: *const u8, length: usize) -> &'a [u8] {
    // SAFETY: as above.
    let bytes = (!start.is_null()).then(|| unsafe { std::slice::from_raw_parts(start, length) });
    bytes.unwrap_or_default()
}

/// The value under `ok`, or the failure.
pub(crate) fn answer<T: Serialize>(work: impl FnOnce() -> Result<T>) -> *mut c_char {
    #[derive(Serialize)]
    struct Answer<T> {
        ok: T,
    }
    bare_answer(|| Ok(Answer { ok: work()? }))
}

/// The value's own fields, or the failure.
pub(crate) fn bare_answer<T: Serialize>(work: impl FnOnce() -> Result<T>) -> *mut c_char {
    // Only a list that has just expired can fail to be written.
    let json =
        contained(|| serde_json::to_string(&work()?).map_err(|it| Failure::NoList(it.to_string())));
    give(json.unwrap_or_else(|cause| {
        serde_json::json!({ "error": cause.to_string(), "kind": cause.kind() }).to_string()
    }))
}

/// A panic that reached the host would abort it.
pub(crate) fn contained<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied());
        let cause = text.unwrap_or("no cause is known");
        Err(Failure::Library(format!("the library failed: {cause}")))
    })
}

pub(crate) fn give(text: String) -> *mut c_char {
    let text = match text.contains('\0') {
        true => text.replace('\0', " "),
        false => text,
    };
    CString::new(text).unwrap_or_default().into_raw()
}
