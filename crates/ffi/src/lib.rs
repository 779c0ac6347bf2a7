//! The client as a C library. `include/lanternway.h` documents each function and what it needs of
//! its pointers. This file only converts; `session` does the work, in safe code.

#![expect(clippy::missing_safety_doc, reason = "the header states the rules")]

mod session;
mod signals;
mod worker;

use std::ffi::{CStr, CString, c_char};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::ptr::{null, null_mut};
use std::time::Duration;

use lanternway_client::Period;
use serde_json::{Value, json};

use session::Failure;
pub use session::Session;

#[unsafe(no_mangle)]
pub unsafe extern "C" fn lanternway_open(
    network: *const c_char,
    state_dir: *const c_char,
    proxy: *const c_char,
    error: Option<&mut *mut c_char>,
) -> Option<Box<Session>> {
    // SAFETY: each is null or a C string that outlives this call.
    let (network, state_dir, proxy) =
        unsafe { (borrow(network), borrow(state_dir), borrow(proxy)) };
    let open = || Session::open(network?.ok_or("the network is NULL")?, state_dir?, proxy?);
    let opened = contained(open);
    if let (Err(cause), Some(error)) = (&opened, error) {
        *error = give(cause.to_string());
    }
    opened.ok().map(Box::new)
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_wait(
    client: &Session,
    after_period: u64,
    timeout_ms: u32,
) -> *mut c_char {
    let limit = Duration::from_millis(timeout_ms.into());
    let status = contained(|| Ok(client.wait(after_period, limit)));
    give((status.unwrap_or_else(|cause| Session::status_of_failure(&cause))).to_string())
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn lanternway_path(
    client: &Session,
    unreachable: *const c_char,
    port: u16,
) -> *mut c_char {
    // SAFETY: the rules for the pointer are the same.
    unsafe { lanternway_path_with(client, unreachable, port, null()) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn lanternway_path_with(
    client: &Session,
    unreachable: *const c_char,
    port: u16,
    needs: *const c_char,
) -> *mut c_char {
    // SAFETY: each is null or a C string that outlives this call.
    let (unreachable, needs) = unsafe { (borrow(unreachable), borrow(needs)) };
    let path = || client.path(unreachable?, port, needs?);
    answer(path)
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn lanternway_keys(
    client: &Session,
    target: *const c_char,
    proof: *const u8,
    proof_length: usize,
) -> *mut c_char {
    // SAFETY: it is null or a C string that outlives this call.
    let target = unsafe { borrow(target) };
    // SAFETY: it has that many bytes unless it is null.
    let proof =
        (!proof.is_null()).then(|| unsafe { std::slice::from_raw_parts(proof, proof_length) });
    answer(|| {
        client.keys(
            target?.ok_or("the target is NULL")?,
            proof.unwrap_or_default(),
        )
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn lanternway_set_reach(
    client: &Session,
    reach: *const c_char,
) -> *mut c_char {
    // SAFETY: it is null or a C string that outlives this call.
    let outcome = unsafe { borrow(reach) }.and_then(|reach| contained(|| client.set_reach(reach)));
    outcome.map_or_else(|cause| give(cause.to_string()), |()| null_mut())
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_document(client: &Session) -> *mut c_char {
    let text = contained(|| Ok(client.document()));
    text.ok().flatten().map_or(null_mut(), give)
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_split_document(client: &Session, period: u64) -> *mut c_char {
    let text = contained(|| Ok(client.split_document(Period(period))));
    text.ok().flatten().map_or(null_mut(), give)
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_set_dormant(client: &Session, dormant: bool) {
    let _ = catch_unwind(AssertUnwindSafe(|| client.set_dormant(dormant)));
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_close(client: Option<Box<Session>>) {
    if let Some(client) = client {
        let _ = catch_unwind(AssertUnwindSafe(|| client.close()));
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn lanternway_free(text: *mut c_char) {
    if !text.is_null() {
        // SAFETY: it came from `give`, and is freed once.
        drop(unsafe { CString::from_raw(text) });
    }
}

fn answer(work: impl FnOnce() -> Result<Value, Failure>) -> *mut c_char {
    let reply = contained(work).unwrap_or_else(|cause| json!({ "error": cause.to_string() }));
    give(reply.to_string())
}

/// A panic that reached the host would abort it.
fn contained<T>(work: impl FnOnce() -> Result<T, Failure>) -> Result<T, Failure> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied());
        Err(format!(
            "the library failed: {}",
            text.unwrap_or("no cause is known")
        )
        .into())
    })
}

unsafe fn borrow<'a>(text: *const c_char) -> Result<Option<&'a str>, Failure> {
    // SAFETY: the caller vouches for a pointer that isn't null.
    let text = (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) });
    Ok(text.map(CStr::to_str).transpose()?)
}

fn give(text: String) -> *mut c_char {
    CString::new(text.replace('\0', " "))
        .unwrap_or_default()
        .into_raw()
}
