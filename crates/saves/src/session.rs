//! Answering another node's requests.

use std::sync::Arc;

use ledgerline_core::manifest::Manifest;

use crate::exchange::read_chunk;
use crate::record::is_plausible;
use crate::{Caller, Draft, Request, Response, Store, StoreError};

/// The answering end of one connection. Drop it when the connection ends.
pub struct Session {
    caller: Caller,
    offered: Option<(Arc<Manifest>, Draft)>,
}

impl Session {
    /// A connection from `caller`.
    pub fn new(caller: Caller) -> Self {
        Self { caller, offered: None }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        if let Some((_, draft)) = self.offered.take() {
            draft.leave();
        }
    }
}

impl Store {
    /// Answers a request. Reads are answered for any caller at any time; writes only for a node's newest incarnation.
    pub fn handle(&self, session: &mut Session, request: Request) -> Response {
        if session.caller.epoch == self.me.epoch {
            self.fence(session.caller.node, session.caller.incarnation);
        }
        self.try_handle(session, request).unwrap_or_else(Response::Refused)
    }

    fn try_handle(&self, session: &mut Session, request: Request) -> Result<Response, StoreError> {
        let caller = session.caller;
        let shelf = self.shelf(caller.node);
        if let (Request::Put(..) | Request::Seal, Some((manifest, _))) = (&request, &session.offered) {
            self.admit(caller, manifest.save)?;
        }
        Ok(match request {
            Request::Manifest(save) => Response::Manifest(self.manifest(caller.node, save)),
            Request::OwnManifest(save) => Response::Manifest(self.manifest(self.me.node, save)),
            Request::Read(mut pieces) => {
                let data = read_chunk(&shelf, &mut pieces)?;
                Response::Data(pieces, data)
            }
            Request::OwnRead(mut pieces) => {
                let data = read_chunk(&self.shelf(self.me.node), &mut pieces)?;
                Response::Data(pieces, data)
            }
            Request::Offer(manifest) => {
                session.offered = None;
                if manifest.node != caller.node || !is_plausible(&manifest) {
                    return Err(StoreError::OutOfPlace);
                }
                self.admit(caller, manifest.save)?;
                let mut draft = Draft::new(shelf, self.rules);
                let lacking = draft.lacking_as_backup(&manifest);
                session.offered = Some((manifest, draft));
                Response::Lacking(lacking)
            }
            Request::Put(pieces, data) => {
                let (manifest, mut draft) = session.offered.take().ok_or(StoreError::OutOfPlace)?;
                draft.receive(&pieces, &data)?;
                session.offered = Some((manifest, draft));
                Response::Done
            }
            Request::Seal => {
                let (manifest, draft) = session.offered.take().ok_or(StoreError::OutOfPlace)?;
                self.seal_for(caller, draft, manifest)?;
                Response::Done
            }
            Request::Keep => {
                let (manifest, draft) = session.offered.take().ok_or(StoreError::OutOfPlace)?;
                self.keep_for(caller, draft, manifest)?;
                Response::Done
            }
        })
    }
}
