//! With `orion`.

use orion::hazardous::aead::chacha20poly1305::ChaCha20Poly1305;
use orion::hazardous::hpke::{DHKEM_X25519_SHA256_CHACHA20, ModeBase};
use orion::hazardous::kdf::hkdf::{Hkdf, SHA256};
use orion::hazardous::kem::x25519_hkdf_sha256 as kem;

use super::{
    AskBytes, FIXED_LENGTHS, KEY_BYTES, Key, Nonce, Opener, QUESTION_BYTES, QUESTION_LABEL,
    QuestionBytes, REPLY_LABEL, Sealer, Tag,
};

type Hpke = ModeBase<DHKEM_X25519_SHA256_CHACHA20>;

pub fn public_key(secret: &Key) -> Key {
    let public = kem::PublicKey::try_from(&kem::PrivateKey::from(*secret)).expect(FIXED_LENGTHS);
    <&[u8]>::try_into(public.as_ref()).expect(FIXED_LENGTHS)
}

/// The client's key agreement. `None` if the server's key hides nothing.
pub fn agree(server: &Key) -> Option<Sealer> {
    agree_with(server, crate::seal::random_bytes())
}

pub fn agree_with(server: &Key, secret: Key) -> Option<Sealer> {
    let (mut hpke, ephemeral) =
        Hpke::new_sender_deterministic(&(*server).into(), QUESTION_LABEL, secret.into()).ok()?;
    Some(Box::new(move |ask| {
        let mut question = [0; QUESTION_BYTES];
        question[..KEY_BYTES].copy_from_slice(ephemeral.as_ref());
        let sealed = hpke.seal(ask, &[], &mut question[KEY_BYTES..]);
        sealed.expect(FIXED_LENGTHS);
        (question, export(&hpke))
    }))
}

/// The server's side, for the key with this secret.
pub fn opener(&secret: &Key) -> Opener {
    Box::new(move |question| open_question(&secret, question))
}

fn open_question(secret: &Key, question: &QuestionBytes) -> Option<(AskBytes, Key)> {
    let (ephemeral, sealed) = question.split_first_chunk::<KEY_BYTES>()?;
    let mut hpke =
        Hpke::new_recipient(&(*ephemeral).into(), &(*secret).into(), QUESTION_LABEL).ok()?;
    let mut ask = AskBytes::default();
    hpke.open(sealed, &[], &mut ask).ok()?;
    Some((ask, export(&hpke)))
}

fn export(hpke: &Hpke) -> Key {
    let mut exported = Key::default();
    hpke.export_secret(REPLY_LABEL, &mut exported)
        .expect(FIXED_LENGTHS);
    exported
}

/// A reply's key and first nonce, as in section 4.4 of RFC 9458.
pub fn derive(salt: &[u8], exported: &Key) -> (Key, Nonce) {
    let (mut key, mut nonce) = (Key::default(), Nonce::default());
    let extracted = Hkdf::<SHA256>::extract(salt, exported).expect(FIXED_LENGTHS);
    Hkdf::<SHA256>::expand(&extracted, Some(b"key"), &mut key).expect(FIXED_LENGTHS);
    Hkdf::<SHA256>::expand(&extracted, Some(b"nonce"), &mut nonce).expect(FIXED_LENGTHS);
    (key, nonce)
}

pub fn seal_record(key: &Key, nonce: Nonce, record: &mut [u8]) -> Tag {
    let tag = ChaCha20Poly1305::seal_inplace(&(*key).into(), &nonce.into(), None, record);
    <&[u8]>::try_into(tag.expect(FIXED_LENGTHS).unprotected_as_ref()).expect(FIXED_LENGTHS)
}

#[must_use]
pub fn open_record(key: &Key, nonce: Nonce, tag: Tag, record: &mut [u8]) -> bool {
    ChaCha20Poly1305::open_inplace(&(*key).into(), &nonce.into(), &tag.into(), None, record).is_ok()
}
