//! With `hpke` and the RustCrypto crates. `small` says what each function is for.

use chacha20poly1305::{AeadInOut as _, ChaCha20Poly1305, KeyInit as _};
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as Kem;
use hpke::{Deserializable, OpModeR, OpModeS, Serializable as _};

use super::{
    AskBytes, FIXED_LENGTHS, KEY_BYTES, Key, Nonce, QUESTION_LABEL, QuestionBytes, REPLY_LABEL,
    Sealer, Tag,
};

type Aead = hpke::aead::ChaCha20Poly1305;

pub fn agree(server: &Key) -> Option<Sealer> {
    let server = Deserializable::from_bytes(server).ok()?;
    let (ephemeral, mut hpke) =
        hpke::setup_sender::<Aead, HkdfSha256, Kem>(&OpModeS::Base, &server, QUESTION_LABEL)
            .ok()?;
    let mut exported = Key::default();
    hpke.export(REPLY_LABEL, &mut exported).ok()?;
    Some(Box::new(move |ask| {
        let sealed = hpke.seal(ask, &[]).expect(FIXED_LENGTHS);
        let question = [&ephemeral.to_bytes()[..], &sealed].concat();
        (question.try_into().expect(FIXED_LENGTHS), exported)
    }))
}

pub fn open_question(secret: &Key, question: &QuestionBytes) -> Option<(AskBytes, Key)> {
    let (ephemeral, sealed) = question.split_at(KEY_BYTES);
    let mut hpke = hpke::setup_receiver::<Aead, HkdfSha256, Kem>(
        &OpModeR::Base,
        &Deserializable::from_bytes(secret).ok()?,
        &Deserializable::from_bytes(ephemeral).ok()?,
        QUESTION_LABEL,
    )
    .ok()?;
    let ask = hpke.open(sealed, &[]).ok()?;
    let mut exported = Key::default();
    hpke.export(REPLY_LABEL, &mut exported).ok()?;
    Some((ask.try_into().ok()?, exported))
}

pub fn derive(salt: &[u8], exported: &Key) -> (Key, Nonce) {
    let (mut key, mut nonce) = (Key::default(), Nonce::default());
    let extracted = hkdf::Hkdf::<sha2::Sha256>::new(Some(salt), exported);
    extracted.expand(b"key", &mut key).expect(FIXED_LENGTHS);
    extracted.expand(b"nonce", &mut nonce).expect(FIXED_LENGTHS);
    (key, nonce)
}

pub fn seal_record(key: &Key, nonce: Nonce, record: &mut [u8]) -> Tag {
    let cipher = ChaCha20Poly1305::new(key.into());
    let tag = cipher.encrypt_inout_detached(&nonce.into(), &[], record.into());
    tag.expect(FIXED_LENGTHS).into()
}

#[must_use]
pub fn open_record(key: &Key, nonce: Nonce, tag: Tag, record: &mut [u8]) -> bool {
    let cipher = ChaCha20Poly1305::new(key.into());
    let opened = cipher.decrypt_inout_detached(&nonce.into(), &[], record.into(), &tag.into());
    opened.is_ok()
}
