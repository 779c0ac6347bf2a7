//! The client as a C library. `include/lanternway.h` documents each function and what it needs of
//! its pointers. This crate only converts; `lanternway-app` does the work.

#![expect(clippy::missing_safety_doc, reason = "the header states the rules")]

mod convert;
mod tasks;
mod words;

use std::ffi::{CString, c_char};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::ptr::null_mut;
use std::time::Duration;

use lanternway_app::{Failure, Options, Session, Status};

use convert::{Text, answer, bare_answer, bytes, contained, give};

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_open(
    network: Text,
    state_dir: Text,
    proxy: Text,
    error: Option<&mut *mut c_char>,
) -> Option<Box<Session>> {
    let opened = contained(|| {
        Session::open(Options {
            network: network.needed("the network")?.into(),
            state_dir: state_dir.optional("the name of state_dir")?.map(Into::into),
            proxy: proxy.optional("the proxy")?.map(Into::into),
            ..Options::default()
        })
    });
    if let (Err(cause), Some(error)) = (&opened, error) {
        *error = give(cause.to_string());
    }
    opened.ok().map(Box::new)
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_open_with(
    options: Text,
    client: Option<&mut *mut Session>,
) -> *mut c_char {
    answer(|| {
        let client = client.ok_or(Failure::input("the place for the client is NULL"))?;
        *client = null_mut();
        let chosen = options.json("the set of options")?;
        let given: serde_json::Value = options.json("the set of options")?;
        if given.get("state_dir").is_none() {
            let cure = "give `state_dir`, a folder in which the guards outlast a restart, or null to draw new ones each time";
            return Err(Failure::input(cure));
        }
        *client = Box::into_raw(Box::new(Session::open(chosen)?));
        Ok(())
    })
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_wait(
    client: &Session,
    after_period: u64,
    timeout_ms: u32,
) -> *mut c_char {
    let status = contained(|| {
        let status = client.app()?.status();
        if status.period > Some(after_period) || timeout_ms == 0 {
            return Ok(status);
        }
        let mut newer = client.start(|app| async move { Ok(app.list_after(after_period).await) });
        (newer.wait(Duration::from_millis(timeout_ms.into())))
            .unwrap_or_else(|| Ok(client.app()?.status()))
    });
    bare_answer(|| {
        Ok(status.unwrap_or_else(|cause| Status {
            error: Some(cause.to_string()),
            ..Status::default()
        }))
    })
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_path(client: &Session, unreachable: Text, port: u16) -> *mut c_char {
    lanternway_path_with(client, unreachable, port, Text::NULL)
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_path_with(
    client: &Session,
    unreachable: Text,
    port: u16,
    needs: Text,
) -> *mut c_char {
    bare_answer(|| {
        let route = words::route(
            unreachable.optional("unreachable")?,
            port,
            needs.optional("needs")?,
        )?;
        client.app()?.path(&route)
    })
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_path_for(client: &Session, route: Text) -> *mut c_char {
    answer(|| client.app()?.path(&route.json("the route")?))
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_choose(client: &Session, choice: Text) -> *mut c_char {
    answer(|| client.app()?.choose(&choice.json("the choice")?))
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn lanternway_keys(
    client: &Session,
    target: Text,
    proof: *const u8,
    proof_length: usize,
) -> *mut c_char {
    // SAFETY: the header asks for that.
    let proof = unsafe { bytes(proof, proof_length) };
    bare_answer(|| client.app()?.keys(target.needed("the target")?, proof))
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_errand_guards(client: &Session, server: Text) -> *mut c_char {
    answer(|| client.app()?.errand_guards(server.needed("the server")?))
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_accept_errand_guard(
    client: &Session,
    server: Text,
    address: Text,
    onion_key: Text,
) -> *mut c_char {
    answer(|| {
        let (server, address) = (server.needed("the server")?, address.needed("the address")?);
        (client.app()?).accept_errand_guard(server, address, onion_key.needed("the key")?)
    })
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_guards(client: &Session) -> *mut c_char {
    answer(|| client.app()?.guards())
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_relays(client: &Session) -> *mut c_char {
    answer(|| client.app()?.relays_in_turn())
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_relay(client: &Session, name: Text) -> *mut c_char {
    answer(|| client.app()?.relay(name.needed("the name")?))
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_random(client: &Session) -> *mut c_char {
    answer(|| client.app()?.random())
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn lanternway_responsible_for(
    client: &Session,
    key: *const u8,
    key_length: usize,
    count: u32,
) -> *mut c_char {
    // SAFETY: the header asks for that.
    let key = unsafe { bytes(key, key_length) };
    answer(|| client.app()?.responsible_for(key, count))
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_params(client: &Session) -> *mut c_char {
    answer(|| client.app()?.params())
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_int_params(client: &Session) -> *mut c_char {
    answer(|| client.app()?.int_params())
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_set_reach(client: &Session, reach: Text) -> *mut c_char {
    let outcome = contained(|| {
        let reach = words::reach(reach.optional("reach")?)?;
        let mut set = client.start(|app| async move { app.set_reach(reach).await });
        set.wait(Duration::MAX).transpose()
    });
    outcome.map_or_else(|cause| give(cause.to_string()), |_| null_mut())
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn lanternway_set_geography(
    client: &Session,
    countries: *const u8,
    countries_length: usize,
    systems: *const u8,
    systems_length: usize,
) -> *mut c_char {
    // SAFETY: the header asks for that.
    let (countries, systems) = unsafe {
        (
            bytes(countries, countries_length),
            bytes(systems, systems_length),
        )
    };
    answer(|| (client.app()?).set_geography(countries.into(), systems.into()))
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_set_mirrors(client: &Session, urls: Text) -> *mut c_char {
    answer(|| {
        client
            .app()?
            .set_mirrors(&urls.json::<Vec<_>>("the list of mirrors")?)
    })
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_set_clock_offset(client: &Session, offset_ms: i64) -> *mut c_char {
    answer(|| client.app()?.set_clock_offset(offset_ms))
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_document(client: &Session) -> *mut c_char {
    contained(|| client.app()?.document()).map_or(null_mut(), give)
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_split_document(client: &Session, period: u64) -> *mut c_char {
    let text = contained(|| Ok(client.app()?.split_document(period)));
    text.ok().flatten().map_or(null_mut(), give)
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_set_dormant(client: &Session, dormant: bool) {
    let _ = contained(|| client.app().map(|app| app.set_dormant(dormant)));
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_protect_sockets(protect: Option<extern "C" fn(u64) -> bool>) {
    lanternway_app::protect_sockets(
        protect.map(|it| std::sync::Arc::new(move |socket| it(socket)) as _),
    );
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_close(client: Option<Box<Session>>) {
    let _ = catch_unwind(AssertUnwindSafe(|| drop(client)));
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn lanternway_free(text: *mut c_char) {
    if !text.is_null() {
        // SAFETY: it came from `give`, and is freed once.
        drop(unsafe { CString::from_raw(text) });
    }
}
