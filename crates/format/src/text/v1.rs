//! Format 1, which stored documents may have. It has no annex: an entry's line holds all of it.

use super::{entry_line::Line, numbered_lines, read_header_line, read_signature};
use crate::{
    Body, Endorsement, Entry, FieldError, Format, MAX_ENTRIES, ParseError, Profile, Role, Standing,
    field::Fields, limits::MAX_OTHER_LINES,
};

pub(crate) fn render_entries(entries: &[Entry], out: &mut Vec<u8>) {
    for entry in entries {
        let profile = &entry.profile;
        let mut line = Line::start(out, profile.role.keyword());
        line.text(profile.nickname.as_bytes());
        line.base64(&profile.identity.0);
        line.base64(&profile.onion_key.0);
        line.optional(profile.ipv4, Line::ipv4);
        line.optional(profile.ipv6, Line::ipv6);
        line.flags(entry.flags);
        line.number(entry.weight);
        line.text(profile.version.as_str().as_bytes());
        line.text(profile.policy.as_str().as_bytes());
        line.optional(profile.family, |line, key| line.base64(&key.0));
        line.number(profile.revision);
        line.optional(entry.idle_since, Line::height);
        line.end("");
    }
}

pub(crate) fn read(bytes: &[u8]) -> Result<(Body, Vec<Endorsement>), ParseError> {
    let mut body = Body {
        format: Format::V1,
        ..Body::default()
    };
    let mut signatures = Vec::new();
    for numbered in numbered_lines(bytes) {
        let (line, text) = numbered?;
        let read = |fields: &mut Fields<'_>| {
            match fields.word() {
                "relay" => body.entries.push(read_entry(Role::Relay, fields)?),
                "cache" => body.entries.push(read_entry(Role::Cache, fields)?),
                "signature" => signatures.push(read_signature(fields)?),
                keyword if read_header_line(keyword, fields, &mut body)? => {}
                other => return Err(FieldError::new("a known keyword", other)),
            }
            Ok(())
        };
        Fields::whole(text, read).map_err(|cause| ParseError::Field { line, cause })?;
        if let [.., before, last] = &body.entries[..]
            && before.profile.identity >= last.profile.identity
        {
            return Err(ParseError::Spelling { line });
        }
        if body.entries.len() > MAX_ENTRIES || line - body.entries.len() > MAX_OTHER_LINES {
            return Err(ParseError::TooLarge);
        }
    }
    Ok((body, signatures))
}

fn read_entry(role: Role, fields: &mut Fields<'_>) -> Result<Entry, FieldError> {
    let (flags, weight);
    let profile = Profile {
        role,
        nickname: fields.next("a nickname")?,
        identity: fields.next("an identity key")?,
        onion_key: fields.next("an onion key")?,
        ipv4: fields.optional("an IPv4 address and port")?,
        ipv6: fields.optional("an IPv6 address and port")?,
        version: {
            (flags, weight) = (fields.next("flags")?, fields.next("a weight")?);
            fields.next("a version")?
        },
        policy: fields.next("an exit policy")?,
        family: fields.optional("a family key")?,
        revision: fields.next("a revision")?,
        probe_port: None,
        contact: None,
        standing: Standing::Active,
        extras: Default::default(),
    };
    Ok(Entry {
        flags,
        weight,
        idle_since: fields.optional("a height")?,
        ..Entry::new(profile)
    })
}
