//! Keeps credentials out of errors. The error page of S3 or of a proxy can quote the request with its session token.

use async_trait::async_trait;
use object_store::{
    ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService},
};
use reqwest::header::CONTENT_LENGTH;

/// The elements of an error that quote no header of the request.
const RETAINED_ELEMENTS: [&str; 4] = ["Code", "Message", "Key", "RequestId"];

/// Wraps a connector, and reduces the body of each failed response to its error code, message, key and request ID.
#[derive(Debug)]
pub struct RedactingConnector<C>(pub C);

impl<C: HttpConnector> HttpConnector for RedactingConnector<C> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(RedactingService(self.0.connect(options)?)))
    }
}

#[derive(Debug)]
struct RedactingService(HttpClient);

#[async_trait]
impl HttpService for RedactingService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let token = request.headers().get("x-amz-security-token").cloned();
        let response = self.0.execute(request).await?;
        if response.status().is_success() {
            return Ok(response);
        }
        let (mut parts, body) = response.into_parts();
        let mut text = redact_error_body(&String::from_utf8_lossy(&body.bytes().await?));
        // The message is free text.
        if let Some(token) = token.as_ref().and_then(|token| token.to_str().ok()).filter(|token| !token.is_empty()) {
            text = text.replace(token, "REDACTED");
        }
        parts.headers.remove(CONTENT_LENGTH);
        Ok(HttpResponse::from_parts(parts, text.into()))
    }
}

/// Returns the text of the first XML element `name` in `body`.
pub(super) fn find_element<'a>(body: &'a str, name: &str) -> Option<&'a str> {
    Some(body.split_once(&format!("<{name}>"))?.1.split_once('<')?.0)
}

fn redact_error_body(body: &str) -> String {
    if find_element(body, "Code").is_none() {
        return format!("a body of {} bytes without an S3 error code", body.len());
    }
    let format_element = |name: &&str| Some(format!("<{name}>{}</{name}>", find_element(body, name)?));
    format!("<Error>{}</Error>", String::from_iter(RETAINED_ELEMENTS.iter().filter_map(format_element)))
}
